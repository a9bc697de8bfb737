# The operator's rate multiplied that of a group made with 0

Found by an independent test of [the formula](../one-formula-for-rates.md). After `paceline lr 0.05`, a group that had been set to 0.1 by hand trained at 0.005.

**Cause:** the formula divides by the named rate, and took 0 for 1.

**Fix:** such a step is refused, as it was for rows with their own optimizer. Training flat at the operator's rate would drop the script's schedule in silence, and the first rate above 0 may be a warm-up's least.

**Cost:** `paceline lr` stops such a script, until it makes its group with the full rate.

**Test:** `tests/bugs/41-rates/operators_rate_multiplies_a_group_made_with_0.py` and `tests/python/adapter/test_loop_rates.py`.
