# Counts for admission overfilled a table with `max_rows`

**Found by** an independent test of the system's limits. With the suggested `max_rows`, a shard held 370 MB of the 200 allowed, and refused its own checkpoint.

**Cause.** Two generations of counts were left out of the bound, and of a push's growth.

**Fix.** Both count them, and all tables' bounds must fit together. [The account](../room-for-rounds.md) has the choices and the cost.

**Test.** `tests/bugs/23-disk-and-memory/admission_counts_overfill_max_rows.py` and `tests/ledger/max_rows_test.cc`.
