# A scheduler's function with state was spoilt, or refused in a restart

Found by an independent test of the fixes of loops and schedules, which had caused it.

**Cause:** every function was called at sample positions.

**Fix:** only one of plain numbers and `math` is.

**Test:** `tests/python/adapter/test_loop_schedule_ends.py`.
