# A plain embedding could not be clamped above zero

- **Found by:** an independent test of the numerics.
- **How it showed:** It was refused for an `init` that the script never gave.
- **Cause:** An uploaded table was declared with `Constant(0)`.
- **Fix:** It gets the constant in the clamp that is nearest to 0.
- **Test:** `test_an_embedding_with_weights_of_its_own_takes_a_clamp_without_zero`.
