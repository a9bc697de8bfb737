# FTRL wiped starting values and assignments

- **Found by:** an independent test of the numerics.
- **How it showed:** The first push took a weight of 3 to 0.003.
- **Cause:** FTRL works each weight out from its state, which knew nothing of them. The same held for `init`.
- **Fix:** An assignment, and a weight's first update, set `z` to what gives that weight. We did not do so at every mismatch, since a higher `l1` would then never zero a trained weight.
- **Test:** `test_ftrl_goes_on_from_starting_values_and_assignments`.
