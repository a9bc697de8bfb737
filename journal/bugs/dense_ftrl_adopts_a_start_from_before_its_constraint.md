# A dense FTRL table stuck at its bound

- **Found by:** an independent review of an unreleased fix.
- **How it showed:** It began outside its constraint, and no gradient moved it inwards.
- **Cause:** `z` was set before the weights were constrained.
- **Fix:** It is set from the constrained weights.
- **Test:** `test_ftrl_goes_on_from_dense_weights_as_their_constraint_leaves_them`.
