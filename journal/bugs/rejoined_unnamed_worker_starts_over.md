# A rollback sent an unnamed worker that had rejoined to its first batch

Found by a review of the fix for [rollback_unnamed_worker_retrains_from_start](rollback_unnamed_worker_retrains_from_start.md). The checkpoint's batches were applied twice.

**Cause:** the archive has a default name under its member, and the worker looked only under its latest. If it had seen its own death, it did not look at all,
which also made that fix's test fail now and then.

**Fix:** after a rollback it always looks, under each member that it has been, from the latest back.

**Tests:** `tests/bugs/15-cursors/rejoined_unnamed_worker_starts_over.py`, and `tests/python/test_disturbed_loops.py`.
