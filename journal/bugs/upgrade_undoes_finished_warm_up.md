# The upgrade undid a finished warm-up

Found by an independent test of the upgrade. The rest trained at 1% of its rate.

**Cause:** a pass that 0.7.0 had finished has no leg, so it moved nothing.

**Fix:** it takes the scheduler to the stored position. We first took a stored pace of 0 for a scheduler of epochs, but a finished warm-up has that too.

**Test:** `tests/bugs/41-rates/upgrade_undoes_finished_warm_up.py`, on a job that 0.7.0 has stored.
