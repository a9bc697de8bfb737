# A worker without the adapter ended well though a rollback had undone its earlier pass

It was on record as a known issue. The manual says that `close()` raises.

**Cause:** it looked only at loops over the worker's own batches.

**Fix:** it also asks for the last `Pass` that had ended before each rollback, and raises if that still lacks items. A `FilePass` goes on by itself in its next loop.

**Test:** `tests/python/test_rollback_loops.py`.
