# A round of two clocks is clipped as their sum

- **Found by:** our own race, at twice its rate.
- **How it showed:** The round clipped less than its previews had, and the loss rose by 4%.
- **Cause:** A round has one sum and one factor, and its clocks' gradients may cancel.
- **Fix:** While a given limit is near the norm, [a round takes one step of each worker](../a-factor-for-each-clock.md). `"auto"` is unchanged.
- **Test:** `tests/bugs/38-previews/round_of_two_clocks_is_clipped_as_their_sum.py`.
