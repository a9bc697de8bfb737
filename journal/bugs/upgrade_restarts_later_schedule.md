# An upgrade from 0.3.0 began a later schedule again

Found by an independent test of the upgrade. A scheduler that was made after or inside `epochs()` went back to 64 times its rate.

**Cause:** the number that tells a script's schedules apart is now counted from the latest epoch, so a record of 0.3.0 looked like
another schedule's.

**Fix:** the old number counts too, in the passes that the scheduler is used in. Accepting it everywhere would give an epoch's new
scheduler the first epoch's position.

**Tests:** `test_a_later_schedule_goes_on_from_the_record_of_release_0_3` in `tests/python/test_torch_schedules.py`.
