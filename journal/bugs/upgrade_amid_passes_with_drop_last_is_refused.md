# A run of 0.10.0 with `drop_last` was refused after the upgrade

Found by an independent test of the fixes of loops and schedules, which had caused it.

**Cause:** its finished passes were counted anew, one position shorter.

**Fix:** a schedule that 0.10.0 has begun keeps that count.

**Test:** `tests/python/adapter/test_loop_schedule_ends.py`.
