# A rollback forgot the rate of a script that was down

Found while writing [the formula](../one-formula-for-rates.md). After a rollback and `paceline lr`, the unchanged script trained at its own rate.

**Cause:** the record that it had named that rate went back with the job, so the rate looked newer than the operator's.

**Fix:** a change that is made after a rollback replaces every rate that is named before the job's next step. The script cannot know which rates the undone history had, so none counts as newer.
Keeping them in the ledger, beyond a rollback's reach, would need a new command for workers.

**Cost:** a script that really is given a new rate just then trains at the operator's too, until `paceline lr` sets the new one.

**Test:** `tests/bugs/41-rates/rollback_forgets_a_stopped_scripts_rate.py` and `tests/python/adapter/test_loop_rates.py`.
