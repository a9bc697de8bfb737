Closed in 0.10.0: see [files-and-tables-are-told.md](../files-and-tables-are-told.md).

# A Delta backfill after two deletes is trained twice

**Found by** an independent test of the connectors. Two commits emptied a partition, and two appends refilled it. The second was trained.

**Cause.** The pass counted each delete apart, and kept ranges only for the partial one. The first append paid off the other
count, and the second lay outside those ranges, so it passed for new.

**Tried, and undone.** One count with no ranges for a partition that is owed rows in both ways. Rows that retention deleted never
come back, so [new appends were set aside](reload_after_retention_leaves_out_new_appends.md) in their place.

**Open.** The fix to try is to store ranges for emptied partitions too, which changes the cursor.

**Test.** The script of this name.
