# `scancel --full --signal=USR2` ends the run

**Found by** an independent test of the Slurm script. No last checkpoint was saved, though the tasks handled the signal.

**Cause.** With `--full` the batch script gets it too.

**Fix.** The script and its commands ignore it. Slurm starts the tasks itself, so they do not inherit that.

**Test.** `slurm_full_usr2_ends_the_run.py` in tests/bugs.
