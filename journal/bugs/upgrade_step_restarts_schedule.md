# The upgrade step for cursors restarted the schedule

Found by an independent test of the upgrade. With the name that the error asked for, a half-trained model was back at its full rate.

**Cause:** only `schedule=""` finds a schedule that had no name.

**Fix:** a new name is refused there, with how to go on and how to start afresh.

**Test:** `tests/bugs/41-rates/upgrade_step_restarts_schedule.py`, on a job that 0.7.0 has stored.
