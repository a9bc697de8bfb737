# A restart passed over another `ConcatDataset`

**Found by** an independent test of the fixes, before their release. A restart had its shards in another order, and some were never trained.

**Cause.** All data that the digest did not look into had the same digest, 0.

**Fix.** It looks into a `ConcatDataset`, a `StackDataset` and a pandas `Series`. What it cannot look into has no digest, and is trained.

**Cost.** A restart [trains a data set of the script's own class again](kill_amid_own_batches_trains_them_again.md), as in 0.8.0.

**Test.** The script of this name, and `test_loop_digests.py`.
