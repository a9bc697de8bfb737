# Parquet that moved into a partition was trained again

**Found by** an independent test of the fix of [renamed_parquet_is_refused_on_a_mirror](renamed_parquet_is_refused_on_a_mirror.md).

**Cause.** Since 0.8.0 [a file's hash](../file-identity.md) covers its partition.

**Fix.** The files of one table have the same keys, so equal bytes with more keys are the same file in a new layout. A worker asks the job for
the hashes that the file would have without its last keys, and sends a known one as an alias, unless an equal file still lies in
another partition. The move is named as a copy, and can be admitted.

**Cost.** One more question for each claim of Parquet files.

**Tests.** The script of this name, and `test_half_trained_parquet_goes_on_in_another_partition`.
