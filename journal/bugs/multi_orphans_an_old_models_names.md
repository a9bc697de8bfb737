# `--multi` cost a model of 0.7.0 its names with spaces

**Found by** a test of the manual's stated limits.

**Cause.** Such a model noted no names, so [it is asked about those of the run's first file](multi_orphans_names_with_spaces.md). A file
with none of the model's values passed that check, though it showed nothing.

**Fix.** That file is refused. The model's record keeps which columns were trained before names were noted, unless 0.8.0 has since written it.

**Open.** A file that has some of the model's values, but none with a space, still passes. The model has only hashes of its names,
and to refuse all old models would bar the advice that `train` itself gives for lists of ids.

**Tests.** The script of this name. `train_misses_changes_that_no_value_shows.py --multi` is open.
