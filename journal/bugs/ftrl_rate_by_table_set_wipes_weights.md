# A new rate by `table set` wiped weights under FTRL

- **Found by:** an independent test of the core.
- **How it showed:** With `l1`, a tenfold rate took 975 weights other than 0 down to 369 at their next push.
- **Cause:** `z` is kept multiplied by the table's rate, and the threshold moved to the new rate without it.
- **Fix:** The change works `z` out again from each weight. A new `l1`, `l2` or `beta` still acts by the formula, since that is what it is set for. Older rounds replay as they ran.
- **Test:** `test_a_new_rate_moves_no_weight_under_ftrl`.
