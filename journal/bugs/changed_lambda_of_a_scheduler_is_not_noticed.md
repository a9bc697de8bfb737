# A relaunch with another lambda trained at wrong rates

It was on record as a limit of 0.10.0. Release 0.9.0 had refused it.

**Cause:** launches compared `state_dict()`, which has no functions.

**Fix:** they also compare a checksum of the function's values. See
[schedules-through-launches](../schedules-through-launches.md).

**Test:** `tests/python/adapter/test_loop_schedule_ends.py`. The script
`tests/bugs/41-rates/smaller_batch_misplaces_the_schedule.py` has its lambda again, as a variant.
