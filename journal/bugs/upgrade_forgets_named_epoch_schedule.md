# The upgrade forgot a named schedule of epochs

Found by an independent test of the upgrade. Each later day began at the full rate.

**Cause:** a name counts only steps, and was ignored in a loop that moves no scheduler.

**Fix:** if 0.7.0 has moved that schedule between loops, the loop is refused before its first step, with the position and what to write.

**Test:** `tests/bugs/41-rates/upgrade_forgets_named_epoch_schedule.py`, on a job that 0.7.0 has stored.
