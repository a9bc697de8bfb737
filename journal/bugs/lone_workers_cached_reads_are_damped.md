# A lone worker's cached reads damped its rate

Found by an independent test of the weighing. Steps of 1 moved most rows by a tenth or less.

**Cause:** only the wait for its own pushes kept a lone worker's age at 0, and a cached read does not wait.

**Fix:** a lone worker's cached read of a table with an optimizer waits for its own pushes too. Giving it no age instead [made momentum diverge](lone_workers_cached_reads_diverge.md).

**Cost:** such a worker takes one step for each commit.

**Tests:** `tests/bugs/40-weighing-and-expiry/lone_workers_cached_reads_are_damped.py`, and `test_a_lone_workers_cached_reads_do_not_damp_its_rate`.
