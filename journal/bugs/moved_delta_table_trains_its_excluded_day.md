# A moved Delta table trained its excluded day

**Found by** an independent test of the clients and connectors.

**Cause.** Its files were known by their whole paths.

**Fix.** They and their partitions go by their places in the table. See [the design](../what-a-pass-leaves-out.md).

**Test.** `test_a_partition_of_a_delta_table_stays_out` in tests/python/test_bad_days.py.
