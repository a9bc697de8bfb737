# An unreadable commit was taken for a cleaned log

**Found by** a review of the design.

**Cause.** Once commit 0 had expired, any error meant that a version was gone.

**Fix.** Only the log's names prove that. Otherwise the loop raises, and commits nothing. See [the
design](../failed-reads.md).

**Test.** `test_a_commit_that_cannot_be_read_is_no_gap` in tests/python/test_table_faults.py.
