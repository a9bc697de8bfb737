# The upgrade undid `paceline lr`

Found by an independent test of the upgrade. A job with a plateau trained at 100 times the operator's rate.

**Cause:** the saved rate was loaded without its base.

**Fix:** old rates are loaded as new ones are. See [the formula](../one-formula-for-rates.md).

**Test:** `tests/bugs/41-rates/upgrade_undoes_operators_rate.py`, on a job that 0.7.0 has stored.
