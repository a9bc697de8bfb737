# One timeout ended the iterator of `epochs()`

Found by a review of the fix for [timeout_ends_torch_loop](timeout_ends_torch_loop.md). Asked again, it said that it had ended.

**Cause:** it was a generator, and one that raises is over.

**Fix:** the generator yields its timeouts, and repeats the wait when it is resumed. A small iterator raises them. A new `epochs()` closes one that has timed out.

**Considered:** beginning the generator anew, which would repeat an epoch that was trained but not yet counted.

**Tests:** `tests/bugs/15-cursors/timeout_ends_epochs.py`, and `tests/python/test_torch_epochs.py`.
