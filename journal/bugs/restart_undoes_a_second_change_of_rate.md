# A restart undid a second `paceline lr`

Found by an independent test of the PyTorch adapter. A script that named the rate of the first change trained at it again.

**Cause:** the adapter knew only the declared rate and the present one.

**Fix:** [One formula](../one-formula-for-rates.md). Clients hear of the earlier rates too.

**Test:** `tests/bugs/41-rates/restart_undoes_a_second_change_of_rate.py`.
