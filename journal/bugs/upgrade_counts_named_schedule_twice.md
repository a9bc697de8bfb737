# The upgrade counted a named schedule twice

Found by an independent test of the upgrade. A job that was stopped at step 10 went on at step 18.

**Cause:** the loop replayed from 0, on top of what `state` or a plateau had loaded.

**Fix:** the epoch's state is loaded whole, and the steps that the scheduler then has are its position.

**Test:** `tests/bugs/41-rates/upgrade_counts_named_schedule_twice.py`, on a job that 0.7.0 has stored.
