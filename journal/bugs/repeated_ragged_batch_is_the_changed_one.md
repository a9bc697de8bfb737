# A ragged batch came again as the loop had left it

**Found by** an independent test of the client. An offset was added twice to the ids of a dropped step.

**Cause.** Copies of object arrays and of pandas' tables share their members, and a deque was not copied.

**Fix.** The spare has its own members of all three. That costs a copy of each.

**Test.** `repeated_ragged_batch_is_the_changed_one.py` in tests/bugs. `tests/python/test_own_batches.py` has cases of the same kind.
