# Each day's epochs over one long pass counted the earlier days twice

An independent test of the clients saw positions 0, 8, 20 and 36 in place of 0, 4, 8 and 12. No release had it.

**Cause:** the scheduler was moved to the run's furthest position, and the pass's steps were then counted from its first.

**Fix:** the job records each count beside that position. See [schedules-through-launches](../schedules-through-launches.md#data-that-lasts-for-days).

**Test:** `tests/python/adapter/test_loop_schedule_ends.py`.
