# A handled timeout and a `break` emptied the next epoch

Found by an independent test of the fixes of loops and schedules, which had caused it.

**Cause:** any timeout since the last step made the next loop a retry.

**Fix:** only one that has left the loop does. See [loops-that-are-left](../loops-that-are-left.md).

**Test:** `tests/python/adapter/test_loop_interruptions.py`.
