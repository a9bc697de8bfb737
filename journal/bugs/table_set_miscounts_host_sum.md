# A change of `min_count` discarded a host group's saved pushes

Found by an independent test of the core. Three steps that waited for their round counted as one, and their key got no row.

**Cause:** a sum has counts only for the tables that were counted when it was made, and its aggregator staged the same bytes again after the change.

**Fix:** a primary refuses a sum that is older than the last change of a table, so its steps come one by one.

**Cost:** after `table set`, `table drop` or a rollback, the steps that were on their way are not summed.

**Tests:** `tests/bugs/12-reads-and-pushes/table_set_miscounts_host_sum.py`.
