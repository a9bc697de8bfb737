# Parquet that was renamed into another partition was trained again

**Found by** a test of the manual's stated limits. A file moved from `state=new/` to `state=done/`, under a pass with no `columns=`.

**Cause.** Its hash covers its partition.

**Fix.** A rename keeps the inode, the time and the bytes, and no other file has all three. Their hash is stored where text has its
opening. A worker asks the job for it, and sends the hash that it gets as an alias. Links get none, since one blob may
serve two partitions.

**Rejected.** An alias for each file would halve the files that a pass can have. The bytes alone would drop a new day's equal file, once the old day is deleted.

**Open.** For that reason, a move by way of a copy cannot be told from new data. Nor can a Delta backfill with a new value in every row.

**Tests.** `test_half_trained_parquet_goes_on_in_another_partition`. The script of this name shows what is open.
