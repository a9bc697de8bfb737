# A restart took other pairs for the same

**Found by** an independent test of the fixes, before their release. Two rounds paired the same users and items in other ways. A restart passed over the one that it had not trained.

**Cause.** The digest was a sum over a `TensorDataset`'s tensors, and over a tuple's members, each by itself.

**Fix.** A row is hashed whole, with its members in their order. A batch in a list counts as one row, since nothing says whether its first dimension runs over examples: it may be a single pair, or a one-hot vector.

**Cost.** A list of batches that is grouped anew, such as `randperm(n).split(k)`, [is trained again](kill_amid_own_batches_trains_them_again.md). `test_a_restart_knows_the_same_rows_in_other_batches` had such a list, and now has a `DataLoader`.

**Test.** The script of this name, and `test_loop_digests.py`.
