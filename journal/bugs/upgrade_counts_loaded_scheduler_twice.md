# The upgrade counted a loaded scheduler's steps twice

Found by an independent test of the upgrade. A job that was stopped at step 10 went on at step 20.

**Cause:** a state that a script saved under 0.7.0 does not say which pass its steps are of.

**Fix:** the job's record names the pass, and the position at its beginning.

**Test:** `tests/bugs/41-rates/upgrade_counts_loaded_scheduler_twice.py`, on a job that 0.7.0 has stored.
