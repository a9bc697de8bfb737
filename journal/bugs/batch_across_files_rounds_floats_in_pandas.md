# A batch across two files rounded floats in pandas

Found by an independent test of the clients. Where a file of `Float32` was followed by one of `Float64`, `to_pandas()` rounded the batch across the two to 32 bits. The table itself was exact. So it was in 0.8.0.

**Cause:** a joined table has the first file's note of pandas' types, and pandas casts to those with no check. [The fix for large ids](batch_across_files_rounds_ids_in_pandas.md) had mended only integers.

**Fix:** the first file's noted type is dropped for any column whose type the join has changed, so pyarrow chooses.

**Cost:** in such a batch the column is `float64`, with NaN for its nulls.

**Tests:** `tests/bugs/45-files/batch_across_files_rounds_floats_in_pandas.py`, and `test_a_joined_batch_keeps_its_values_in_pandas` in `tests/python/test_file_faults.py`.
