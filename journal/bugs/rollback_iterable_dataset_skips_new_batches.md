# A rollback threw away new batches of a stream with a length

Found by an independent test of the core. Four batches were never handed out.

**Cause:** an `IterableDataset` inherits a `__getitem__` that only raises, so it passed for a sequence.

**Fix:** a sequence is what can really be indexed.

**Tests:** `tests/bugs/15-cursors/rollback_iterable_dataset_skips_new_batches.py`.
