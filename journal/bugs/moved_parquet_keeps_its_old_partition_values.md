# Parquet that moved kept its old partition's values

**Found by** an independent test of the fixes for files. A file in `country=fr` was trained with the country `de`.

**Cause.** [Knowing Parquet by its inode](old_rows_that_look_new_are_trained_twice.md), or [by fewer keys](renamed_original_of_a_copy_loses_its_name.md),
made it the old part, whose details hold the old folders.

**Fix.** Both are undone. The file is new in its new partition, and what was untrained of the old one is named as gone.

**Test.** The script of this name.
