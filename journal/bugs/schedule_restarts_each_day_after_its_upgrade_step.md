# A daily script ran its warm-up again each day

Found by an independent test of upgrades. All its launches had one `run=`, and each had only that day's pass.

**Cause:** a position was worked out from the loops that the launch had walked through.

**Fix:** the job records how far the run has come. See [schedules-through-launches](../schedules-through-launches.md).

**Test:** `tests/python/adapter/test_loop_schedule_ends.py`.
