# An excluded partition was trained once it was renamed

**Found by** an independent test of the clients and connectors.

**Cause.** The exclusion had only the hash that includes the partition's values.

**Fix.** It also has that of the bytes alone. See [the design](../what-a-pass-leaves-out.md).

**Test.** `test_a_file_stays_out_in_any_partition` in tests/python/test_bad_days.py.
