# After all ranks had left by `break`, a relaunch's first rank was refused

Found by an independent test of the fix for a rank 0 that has left, which had caused it. Rank 0 had to start over 10 s after the other.

**Cause:** the last launch's record of rank 0's end was taken for this one's.

**Fix:** the record has the job's version, and counts for workers that were there by then. See [loops-that-are-left](../loops-that-are-left.md).

**Test:** `test_a_rank_0_that_had_ended_before_is_awaited_by_a_rank_of_a_new_launch` in `tests/python/adapter/test_state_left_epochs.py`.
