# A batch across two files rounded ids in pandas

A lead from an independent test of the clients. Where a file of `int64` was followed by one of nullable `Int64`, `to_pandas()` made floats of the batch across the two, and seven ids became one. The table itself was exact.

**Cause:** `to_pandas()` takes its types from a note in the schema. A joined table had the first file's note, or none if it was joined by a cast. A note of `Int32` before wider numbers raised an error.

**Fix:** a column of integers that any of the batch's files notes as nullable is noted so in the batch, at the joined width or [a wider noted one](batch_across_partitions_narrows_a_nullable_column.md).

**Not changed:** where no file has such a note, pyarrow makes floats of integers with nulls, as it does for any table. `to_pandas(types_mapper=pd.ArrowDtype)` keeps them.

**Tests:** `tests/bugs/45-files/batch_across_files_rounds_ids_in_pandas.py`, and `test_a_joined_batch_keeps_its_values_in_pandas` in `tests/python/test_file_faults.py`.
