# `paceline lr` raised the rate that it was to lower

Found by an independent test of the PyTorch adapter. Trainers at 0.01 went to 0.05 after `paceline lr 0.005`, since the job's first script had named 0.001.

**Cause:** the script's rate was a fixed multiple of the table's.

**Fix:** [One formula](../one-formula-for-rates.md). The operator's rate replaces the named one. `param_groups` no longer shows it.

**Test:** `tests/bugs/41-rates/lowering_the_rate_raises_it.py`.
