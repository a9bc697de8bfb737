# A bound `scheduler.step` doubled the schedule

Found while reproducing [a lead](bound_scheduler_step_is_refused.md) from an independent test of the clients. With `scheduler=`, a `StepLR` and `advance = scheduler.step` above the first loop, the rate decayed twice as fast, with no error. So it did in 0.8.0.

**Cause:** the first loop overrides the scheduler's `step()`, and a method that is bound already misses that. So both the script and the loop moved it. The loop compared only rates, and each change of rate fell on the loop's own call.

**Fix:** the loop also compares the `last_epoch` of the schedulers that it moves, and refuses before the next step. A scheduler with no `last_epoch` is still judged by its rates alone.

**Test:** `tests/bugs/41-rates/bound_scheduler_step_doubles_the_schedule.py`.
