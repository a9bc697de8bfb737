# A frozen table is rounded as an earlier one of its name was

**Found by** an independent test of rounding. A stored 12345 was read as 12352.

**Cause.** What a worker knew of a table's rounding was kept by name.

**Fix.** It is kept for one identity. A table that is declared afresh also loses the bits that were asked for. See [the design](../epochs-and-identities.md).

**Cost.** `set_bits` must be called again for a table that is declared again.

**Test.** `redeclared_frozen_table_is_read_rounded.py` in tests/bugs, and tests/python/test_stale_reads.py.
