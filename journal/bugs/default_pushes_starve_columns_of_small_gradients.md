# The defaults starved columns with small gradients

- **Found by:** a trial of a caveat in the manual.
- **How it showed:** Under Adagrad and Adam, a model with columns of unlike scale ended at ten times the exact run's loss.
- **Cause:** The noise of 8 bits filled those columns' sums of squares.
- **Fix:** `auto` [pushes in 16 bits](../exact-reads.md#pushes).
- **Test:** `test_awkward_models.py`, with the three `unlike_columns`.
