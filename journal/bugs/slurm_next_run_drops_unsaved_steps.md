# The next Slurm run went on without unsaved steps

**Found by** reading the manual, which stated it as a limit. After a run with no last checkpoint, the next one warned and trained from the older checkpoint.

**Cause.** The script took a submission for consent to lose those steps. But a run is often queued before the last one has failed.

**Fix.** No run starts while `FOLDER/unsaved` exists. The rescue that the log names ends by removing it, and removing it by hand gives the steps up.
A newer checkpoint in the series was weighed as proof of a rescue. It proves nothing, since somebody may have saved it by hand in mid-run.

**Cost.** A chain of runs stops at the first that could not save. Only `PACELINE_SCRATCH_IS_LOST=1`, which leaves nothing to rescue, lets it go on.

**Test.** The script of this name follows the log's rescue, and has variants for both ways of giving the steps up.
