# A round of two clocks is clipped as their sum

- **Found by:** our own race, at twice its rate.
- **How it showed:** The round clipped less than its previews had, and the loss rose by 4%.
- **Cause:** A round has one sum and one factor, and its clocks' gradients may cancel.
- **Fix:** Only for a job's only worker. [A fix for several](../a-factor-for-each-clock.md) stalled host groups, and was undone.
- **Test:** `tests/bugs/38-previews/round_of_two_clocks_is_clipped_as_their_sum.py`, which is open.
