# A restart took other one-hot rows for the same

**Found by** an independent test of the fixes, before their release. A restart passed over the first batches of a stream, though they had other rows.

**Cause.** To be fast, the digest knew a row by its sum and a few of its columns.

**Fix.** It is a SHA-256 of every byte, with types and shapes.

**Cost.** In `epochs()`, each batch of a stream is copied to the host and hashed. Past [a bound](hash_of_many_columns_takes_gigabytes.md), a batch has no digest, and [is trained again](kill_amid_own_batches_trains_them_again.md).

**Test.** The script of this name, and `test_loop_digests.py`.
