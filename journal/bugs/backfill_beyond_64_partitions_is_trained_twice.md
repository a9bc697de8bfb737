Closed in 0.10.0: see [files-and-tables-are-told.md](../files-and-tables-are-told.md).

# A backfill beyond 64 partitions is trained twice

**Found by** its authors, who had noted it as a limit. After a delete in 66 days, late rows of the first day let the second day's backfill in.

**Cause.** All but [the latest 64](delete_sets_aside_other_partitions_append.md) share one count of deleted rows.

**Open.** Every answer carries the pass's cursor, so exact counts need another home.

**Test.** `tests/bugs/45-files/backfill_beyond_64_partitions_is_trained_twice.py`.
