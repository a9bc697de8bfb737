# A restart passed over a slice of reshuffled data

**Found by** an independent test of the fixes, before their release. An epoch trained its shuffled data in two halves, with an edit after each. A quarter was never trained.

**Cause.** For a nested `Subset`, a `ConcatDataset` or a sampler, the digest added one of the positions to one of all the data, which ignored its order. Of a dict it took only the keys.

**Fix.** The digest follows each position down to its row, and takes a SHA-256 of the sorted hashes of the rows. It follows only classes whose rows it can tell without loading them, and no subclass of those.

**The same mistake elsewhere.**

- A `DistributedSampler`'s rank, seed and epoch did not count, nor did `drop_last`. Now they choose the positions.
- A sampler that draws only some rows, or a `collate_fn` that may fetch them, had a digest. Now it has none.
- A loop that was left early was known in any order, though its first rows then differ. Now it is known only in the same order.
- A loop with no recorded digest was passed over. Now it is trained, as is one whose digest is of the earlier kind.

**Cost.** More data [is trained again](kill_amid_own_batches_trains_them_again.md), as in 0.8.0. In `epochs()`, a loop hashes each of its rows as it begins, for [up to about a second](hash_of_many_columns_takes_gigabytes.md).

**Test.** The script of this name, `test_loop_digests.py`, which also compares random sources with what they yield, and `test_a_loop_that_was_left_is_known_only_in_the_same_order`.
