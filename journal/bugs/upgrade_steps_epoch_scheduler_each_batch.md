# The upgrade stepped an epoch's scheduler at each batch

Found by an independent test of the upgrade. The rate collapsed with no error.

**Cause:** `scheduler=it` meant to follow it in 0.7.0, and now means to move it.

**Fix:** if the job's record says that it never moved within a loop, the loop is refused before its first step and asks for `scheduler=[]`. At any other pace than one, the script must step it once a step.

**Test:** `tests/bugs/41-rates/upgrade_steps_epoch_scheduler_each_batch.py`, on a job that 0.7.0 has stored.
