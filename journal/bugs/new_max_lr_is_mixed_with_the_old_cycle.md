# A new max_lr was mixed with the old cycle

Found by an independent test of the fixes to the PyTorch adapter, and in 0.8.0 too. A relaunch with `max_lr=0.01` trained at 0.13.

**Cause:** `epochs()` saves a group's `initial_lr`, but not its `max_lr`, and scaled only by the rate that the optimizer was made with.

**Fix:** a group of a `OneCycleLR` that was made above `epochs()` keeps its own `initial_lr`, and the saved rates are loaded in proportion to that. The present rate is then taken from the cycle's formula, since a new `div_factor` changes its shape.

**Wrong guess:** that a new `initial_lr` must be told from one that the script has loaded. A loaded one comes with its own `max_lr`, so either is the script's.

**Limit:** a cycle's length and phases are the job's, as after `load_state_dict()`. So are the bounds of a `CyclicLR`, unless the optimizer's rate changes with them.

**Tests:** `tests/bugs/41-rates/new_max_lr_is_mixed_with_the_old_cycle.py` and `tests/python/adapter/test_loop_relaunch.py`.
