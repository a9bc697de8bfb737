# No path excluded a day of a Delta table that was given with ..

**Found by** an independent test of the clients and connectors.

**Cause.** The pass kept the `..`, and `exclude` took it out.

**Fix.** Both follow one rule: links are resolved up to the last `..`, and the rest is untouched. Stored paths are compared without it too.

**Test.** `test_a_partition_of_a_delta_table_stays_out` in tests/python/test_bad_days.py.
