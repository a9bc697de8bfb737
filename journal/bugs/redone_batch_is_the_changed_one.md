# A repeated batch was the one that the loop had changed

Found by an independent test of the clients. `batch /= 10` was applied twice after a drop.

**Cause:** the loop kept the very object that it had handed out.

**Fix:** it keeps a copy of arrays, tensors and their containers, and a pass's `DataLoader` forgets what it has handed out. That costs one copy of each batch outside passes.
Other objects are still shared, since they may be files or hold a whole data set.

**Tests:** `tests/bugs/15-cursors/redone_batch_is_the_changed_one.py`, and `tests/python/test_disturbed_loops.py`.
