# A rollback went back to changed batches

**Found by** an independent test of the client. A list's batches got their offset twice, and a class that shuffles gave other batches.

**Cause.** Going back iterated the source anew, and trusted it to give the same.

**Fix.** The loop raises `RolledBack` if it would go back over a changed batch, or through an `__iter__` of a class that is no `Sequence` or array. Such a script must be started again.

[The account of batches](../own-batches.md) has the design, what failed and the costs.

**Test.** `rollback_repeats_batches_as_the_loop_changed_them.py` in tests/bugs. `tests/python/test_own_batches.py` has cases of the same kind.
