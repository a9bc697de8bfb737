# Ranks waited for ever for a rank 0 that had left by `break`

It was an open bug of 0.10.0. Rank 0 alone stopped early, and ended well.

**Cause:** the job could not tell that from a crash, after which rank 0 comes back.

**Fix:** a rank that closes well after leaving says so in a record, and those who wait for it raise. See
[loops-that-are-left](../loops-that-are-left.md).

**Test:** `tests/bugs/47-waits/ranks_wait_for_a_rank_0_that_has_left_by_break.py`, and
`tests/python/adapter/test_state_left_epochs.py`.
