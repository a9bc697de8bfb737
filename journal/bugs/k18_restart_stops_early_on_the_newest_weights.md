# A restart stopped early on the newest weights

**Found by** its authors, who had noted it as a limit. Outside `epochs()`, a restart saw no progress in the passes that it skipped, and ended with half of the run untrained.

**Cause.** The job has only its newest weights to show after a skipped pass.

**Fix.** A script is refused at `close()`, `stop_job()` or its exit if its last loop was a skipped pass, an earlier launch has trained on from that pass, and no script has closed since the job's last step.

**Cost.** A request at each pass's end, and a commit at `close()` after several loops. A shorter script that is run on purpose amid an unfinished run is refused too.

**What is left** has [its own account](restart_chooses_a_worse_best_model.md).

**Test.** The script of this name, and `test_state_decisions.py`.
