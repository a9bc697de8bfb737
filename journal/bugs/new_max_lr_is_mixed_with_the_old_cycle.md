Closed by [a schedule that is told](../told-schedules.md).

# A new `max_lr` is mixed with the old cycle

**Open.** Found by an independent test of the fixes to the PyTorch adapter. In `epochs()`, a relaunch that changes only a `OneCycleLR`'s `max_lr` mixes it with the old first rate.

**Cause:** the job saves a group's `lr` and `initial_lr`, but not its `max_lr`, and the optimizer's own rate has not changed.

**Tried, and undone:** any other `initial_lr` in a group with a cycle was taken for a new peak. But a script may set that itself in a later epoch, or make a second cycle. Its unchanged restart then trained at four or ten times its rate.
An exact fix needs the saved state to say what each launch had named, which changes its format.

**Tests:** `new_max_lr_is_mixed_with_the_old_cycle.py` is open, and `restart_after_a_cycle_scales_a_later_base.py` guards against that attempt.
