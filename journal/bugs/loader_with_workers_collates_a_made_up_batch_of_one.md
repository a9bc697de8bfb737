# A loader's workers were given batches that the pass never had

Found by an independent test of the adapter. A `collate_fn` that relies on `drop_last` raised in the second step of every launch.

**Cause:** while the next batch was not known, the sampler gave item 0 alone, to keep the loader from ending.

**Fix:** the sampler gives nothing then, and the loader is asked to fetch once it has more. See
[loops-that-are-left](../loops-that-are-left.md).

**Test:** `test_a_loaders_workers_get_only_batches_of_the_pass` in `tests/python/test_loaders.py`.
