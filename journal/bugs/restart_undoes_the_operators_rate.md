# A restart with a `LambdaLR` undid `paceline lr`

Found by an independent test of the PyTorch adapter. The worker trained at 1 while the job showed 0.1.

**Cause:** the restart moved the group's base before the scheduler existed, and then loaded the old `base_lrs`.

**Fix:** [One formula](../one-formula-for-rates.md). A rate from the script's own file had the same fault.

**Test:** `tests/bugs/41-rates/restart_undoes_the_operators_rate.py`.
