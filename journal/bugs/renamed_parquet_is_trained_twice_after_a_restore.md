# Renamed Parquet is trained twice after a restore

**Open.** Found by an independent test of the fixes for files, as a gap in knowing a file by its inode. [That attempt](reused_inode_hides_a_new_partition.md) is undone,
so this is a case of [old_rows_that_look_new_are_trained_twice](old_rows_that_look_new_are_trained_twice.md), whose script shows it.
