# A rollback left a loader's batches untrained

**Found by** its authors, who had noted it as a limit. `worker.steps()` went on with the next batch, and ended as if all were saved.

**Cause.** The loss was noted, but only the adapter asked for it.

**Fix.** The loop itself raises `RolledBack`, once. A stream that may lose batches must now catch that and go on.

**Test.** `k4_rollback_leaves_a_loaders_batches_untrained.py` in tests/bugs.
