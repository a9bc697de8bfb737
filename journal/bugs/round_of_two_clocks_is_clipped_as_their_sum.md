# A round of two clocks is clipped as their sum

- **Found by:** our own race, at twice its rate.
- **How it showed:** The round clipped less than its previews had, and the loss rose by 4%.
- **Cause:** A round has one sum and one factor, and its clocks' gradients may cancel.
- **Fix:** None yet. No factor on the sum equals two on its parts, so [a cure](../default-clip.md#rounds-that-straddle-two-waves) needs a delta for each wave, or a commit for each. The saved move still keeps the limit.
- **Test:** `tests/bugs/38-previews/round_of_two_clocks_is_clipped_as_their_sum.py`, which is open.
