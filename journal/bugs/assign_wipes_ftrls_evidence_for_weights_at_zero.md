# An assignment wiped FTRL's evidence for weights at zero

- **Found by:** an independent review of an unreleased fix.
- **How it showed:** A table that was often assigned back unchanged never left 0 there.
- **Cause:** Each assigned 0 set `z` to 0.
- **Fix:** `z` stays if it gives the assigned weight already.
- **Test:** `test_ftrl_keeps_its_state_if_weights_are_assigned_as_they_are`.
