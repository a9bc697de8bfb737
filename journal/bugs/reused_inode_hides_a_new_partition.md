# A reused inode hid a new partition

**Found by** an independent test of the fixes for files. Yesterday's partition was deleted, and an equal file was copied into today's with its time. It was never trained.

**Cause.** [Knowing Parquet by its inode](old_rows_that_look_new_are_trained_twice.md) was a guess: ext4 hands a freed inode out again.

**Fix.** That is undone.

**Test.** The script of this name.
