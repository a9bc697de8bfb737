# A restart stopped early on the newest weights

**Found by** its authors, who had noted it as a limit. Outside `epochs()`, a restart saw no progress in the passes that it skipped, and ended with half of the run untrained.

**Cause.** The job has only its newest weights to show after a skipped pass.

**Fix.** A script is refused at `close()`, `stop_job()` or its exit if its last loop was a skipped pass, and a run that is [known to be unfinished](rerun_of_an_ended_script_fails_as_unfinished.md) has gone on from that pass to another.

**Cost.** A commit for each pass after a script's first, and then one at `close()`. A shorter script that is run on purpose amid an unfinished run is refused too.

**What is left** has [its own account](restart_chooses_a_worse_best_model.md).

**Test.** The script of this name, and `test_state_decisions.py`.
