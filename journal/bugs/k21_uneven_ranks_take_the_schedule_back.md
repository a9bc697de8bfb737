# Uneven ranks took the schedule back

Found by an independent test of the PyTorch adapter. With 9 and 10 batches, 40 steps ended at position 36.

**Cause:** each rank ended a loop at its own count, and the epoch's end gave rank 0's to all.

**Fix:** in `epochs()`, all end at the longest rank's count, for one more read.

A named schedule could also be a step ahead after a restart, since a loop's end was rounded up and a loaded scheduler cannot go back. The end of own batches is now rounded down, a `break` is checked against the job's count,
and a scheduler keeps the rates of its last 16 steps for one that comes again. `tests/python/adapter/test_loop_left_schedules.py` shows these.

**Test:** `tests/bugs/41-rates/k21_uneven_ranks_take_the_schedule_back.py`.
