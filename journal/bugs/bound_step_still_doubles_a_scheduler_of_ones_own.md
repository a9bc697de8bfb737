Closed by [a schedule that is told](../told-schedules.md).

# A bound `step` still doubles a scheduler of the script's own

**Open.** Found by an independent test of [the refusal of a bound step](bound_scheduler_step_doubles_the_schedule.md). A staircase that counts in `steps` still decays twice as fast, with no error. So it did in 0.8.0.

**Cause:** the loop compares rates and `last_epoch`, which the manual does not ask of such a scheduler.

**Weighed:** to compare its whole `state_dict()` in each step. That would refuse a sound scheduler whose state has anything else that changes, such as a loss that the script reports to it, or a time.

**Fixed beside it:** with two of PyTorch's schedulers, the second's `step()` moved the loop on, which took the first's doubled count as the expected one. It now moves on only if no count has changed, so the refusal comes.

**Tests:** `tests/bugs/41-rates/bound_step_still_doubles_a_scheduler_of_ones_own.py`, and `bound_scheduler_step_doubles_the_schedule.py --pair` beside it.
