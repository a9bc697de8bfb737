# A scheduler that was made anew for each day was moved to the last one's end

Found by an independent test of the fixes of loops and schedules, which had caused it.

**Cause:** the rounds of all schedulers with the same settings were added up.

**Fix:** a kind that one launch has made twice begins at 0 in every launch.

**Test:** `tests/python/adapter/test_loop_schedule_ends.py`.
