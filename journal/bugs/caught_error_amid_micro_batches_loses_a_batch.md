# A batch that failed to load was saved as trained

Found by an independent test of the clients. With `micro_batches`, a script caught the error of `load=` and pushed what it had.
The pass ended without 10 of its 100 items.

**Cause:** a step takes its items before it loads them. At an error the loop let go of the step, but the script still had it.

**Fix:** the step knows that it holds unseen items, and refuses its push. All its batches come again.

**Test:** `test_a_step_with_a_batch_that_failed_to_load_cannot_be_pushed` in `tests/python/test_loaders.py`.
