# A marker or a README beside the partitions stopped every loop with filters

**Found by** an independent test of the clients and connectors.

**Cause.** A file with no value for a filter's key was an error.

**Fix.** It is left out, and named unless it is empty.

**Test.** `test_a_file_in_no_partition_is_named_and_stops_no_other` in tests/python/test_bad_days.py.
