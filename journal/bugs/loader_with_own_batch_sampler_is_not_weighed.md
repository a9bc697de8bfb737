# A loader with its own batch sampler was not weighed

Found by an independent test of the PyTorch adapter. Batches of 8 and of 56 weighed the same, also over an `IterableDataset`.

**Cause:** sizes were worked out from a loader's options, which these lack.

**Fix:** a copy of the loader counts what its `collate_fn` is given, and the count travels with the batch. Listening to the sampler would lose its place with `in_order=False`, and a stream has none.

**Cost:** a script that also loops over such a loader itself has two sets of its `persistent_workers`.

**Test:** `tests/bugs/40-weighing-and-expiry/loader_with_own_batch_sampler_is_not_weighed.py` and `tests/python/adapter/test_loop_examples.py`.
