# A lone worker's cached reads damped its rate

Found by an independent test of the weighing. Steps of 1 moved most rows by a tenth or less.

**Cause:** only the wait for its own pushes kept a lone worker's age at 0, and a cached read does not wait.

**Fix:** a read of the job's only live worker gives its step no age. We did not make it wait, since the manual promises that it does not.

**Cost:** such a read may lack the worker's unsaved steps, and nothing damps that now. A plain read still holds them all.

**Tests:** `tests/bugs/40-weighing-and-expiry/lone_workers_cached_reads_are_damped.py`, and `test_a_lone_workers_cached_reads_do_not_damp_its_rate`.
