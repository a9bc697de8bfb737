# A batch across two partitions narrowed a nullable column

Found by an independent test of [the fix for large ids](batch_across_files_rounds_ids_in_pandas.md), which caused it. A partition column of `Int64` was `Int32` in the `to_pandas()` of batches across two files, so `day * 1000` wrapped around in those alone. No release had it.

**Cause:** that fix noted the joined column's width, on the wrong guess that no file's note is wider. But a partition column comes from the folder's name as `int32`, and its note stays in the file.

**Fix:** each file needs its noted type if the join has left its column's type alone, and else the joined one. The batch gets the widest of those.

**Tests:** `tests/bugs/45-files/batch_across_partitions_narrows_a_nullable_column.py`, and `test_a_partition_column_is_no_narrower_in_a_joined_batch` in `tests/python/test_file_faults.py`.
