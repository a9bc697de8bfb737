# The hash of many columns took gigabytes

**Found by** an independent test of the fixes, before their release. Each loop over a `TensorDataset` of 40 columns and 48 MB first spent many seconds, and a gigabyte, on hashes.

**Cause.** The budget counted rows and bytes, but each cell has a hash.

**Fix.** It counts each hash, and more for what is slow to read, such as a tensor or a long integer. It lists no more of a container than it may read. A stream had a budget for each batch, and now has one for the loop.

**Set aside.** A deadline. Whether a restart knew its data would then depend on the machine's load.

**Cost.** Less data has a digest, and the rest [is trained again](kill_amid_own_batches_trains_them_again.md), as in 0.8.0. Of 31 kinds of source at or past the bound, most took under a second of a busy machine's CPU. The slowest, a transposed array of 256 MiB of single bytes, took 2.5 s and two copies of itself.

**Test.** The script of this name, `test_data_that_it_does_not_read_has_no_digest` and `test_the_batches_of_a_loop_share_one_bound`.
