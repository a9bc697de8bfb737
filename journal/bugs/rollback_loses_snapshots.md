# A rollback drops open snapshots on a shard that is a fifth full

**Found by** an independent test of the core. Six of ten snapshots were lost, though tables and copies took a third of what they may.

**Cause.** Snapshots share one copy of a table that is dropped or rolled back, but each counted all of it.

**Fix.** `Shard::pinned_bytes` counts each such table once.

**Test.** The script of this name.
