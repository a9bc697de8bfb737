# A PyTorch worker that was garbage-collected told of no rollback

It was on record as a known issue.

**Cause:** the adapter's check is collected with the worker, and cannot run in its finalizer.

**Fix:** the worker's bookmark, which the finalizer has, holds the adapter's last step.

**Test:** `tests/python/test_unclosed_workers.py`.
