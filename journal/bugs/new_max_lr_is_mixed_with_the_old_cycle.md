# A new max_lr is mixed with the old cycle

**Open,** and in 0.8.0 too. Found by an independent test of the fixes to the PyTorch adapter. A relaunch with `max_lr=0.01` trained at 0.13.

**Cause:** `epochs()` saves a group's `initial_lr`, but not its `max_lr`, and scales only by the rate that the optimizer was made with.

No fix has been tried. One would have to tell a new `initial_lr` from one that the script has loaded.

**Test:** `tests/bugs/41-rates/new_max_lr_is_mixed_with_the_old_cycle.py`.
