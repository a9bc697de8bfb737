# After a timeout the adapter's loop ended early, or began again

Found by an independent test of the clients. Five of ten batches were never trained, or trained twice.

**Cause:** it was a generator, which any exception ends.

**Fix:** the iterator keeps the worker's loop across errors, and after `Unavailable` or `PushRefused` so does a new `for`.

**Tests:** `tests/bugs/15-cursors/timeout_ends_torch_loop.py`.
