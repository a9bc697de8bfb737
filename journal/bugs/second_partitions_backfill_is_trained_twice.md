# The backfill of a second Delta partition was trained twice

**Found by** an independent test of the fixes to the data sources, before their release.

**Cause.** Partitions shared one count of deleted rows, so late rows in one paid off another's.

**Fix.** [Each has its own count](delete_sets_aside_other_partitions_append.md).

**Test.** `second_partitions_backfill_is_trained_twice.py` in tests/bugs.
