# The score of a spaced cell depended on other rows

Found by an independent test of the fixes to `train` and `predict`. `12 570` was a number in one piece of a file, and two ids in the whole. It was a regression of [another fix](spaced_ids_are_read_as_one_number.md).

**Cause:** a column that training had left unsettled was settled by each file that was scored.

**Fix:** only training settles a column. `predict` reads such a cell as a number, or asks for `--multi` or `--keep` if the file leaves that in doubt.

**Tests:** `tests/bugs/19-trainer-input/score_of_spaced_cell_depends_on_other_rows.py` and `DoubtfulCellsTest.OnlyTrainingSettlesWhatSpacesAre`.
