# An upgrade with a new named rate multiplied the operator's

Found by an independent test of the upgrade. `paceline lr 0.5` trained at 5.

**Cause:** `epochs()` restored the old script's `lr` of 1 beside the new script's named rate of 0.1. 0.8.0 did not save the named rate.

**Fix:** a saved rate that equals its table's of that time is the named rate. So is one above the script's own, so that the upgrade never multiplies the operator's rate up. The saved rates are then [put in proportion to the script's](epochs_put_the_old_rate_back.md).

**Test:** `tests/bugs/41-rates/upgrade_with_a_new_named_rate_multiplies_operators_rate.py`, on a job that 0.8.0 has stored.
