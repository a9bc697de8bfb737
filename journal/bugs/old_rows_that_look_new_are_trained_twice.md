Closed in 0.10.0: see [files-and-tables-are-told.md](../files-and-tables-are-told.md).

# Parquet that is renamed into another partition is trained again

**Found by** a test of the manual's stated limits. A file moved from `state=new/` to `state=done/`, under a pass with no `columns=`.

**Cause.** Its hash covers its partition.

**Tried, and undone.** To know a renamed file by its inode, time and bytes. [A new file may have all three](reused_inode_hides_a_new_partition.md),
and a moved one [kept its old partition's values](moved_parquet_keeps_its_old_partition_values.md). A file that had been restored or
touched before the rename was still trained twice.

**Rejected.** An alias for each file would halve the files that a pass can have. The bytes alone would drop a new day's equal file, once the old day is deleted.

**Open.** For that reason, a move cannot be told from new data. Nor can a Delta backfill with a new value in every row.

**Test.** The script of this name.
