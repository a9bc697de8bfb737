# A relaunch with other ranks misplaced the schedule

Found by an independent test of the clients. A decay that was sized by `$WORLD_SIZE` was at 0 for the whole second half of a run.

**Cause:** `epochs()` loads a scheduler's count of steps, which another number of workers had made. So does a script's own checkpoint.

**Fix:** a scheduler's state says for how many workers it has counted, and a loop with another number is refused. A name as `schedule=` says to go on from that step.
Scaling the count would be wrong for a schedule that is not sized by the fleet, and would lose changes that were made by hand.

**Cost:** an elastic job with a scheduler in `epochs()` needs that name. A state of an earlier release has no number, and is taken once.

**Test:** `tests/bugs/41-rates/relaunch_with_other_ranks_misplaces_the_schedule.py` and `tests/python/adapter/test_loop_rates.py`.
