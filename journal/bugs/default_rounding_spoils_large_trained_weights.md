# The defaults spoiled large weights

- **Found by:** an independent test of the numerics.
- **How it showed:** Baselines near 1,000 ended at 100 times the exact run's loss.
- **Cause:** They were read to the nearest of 16 bits, so each was trained to the edge between two such values.
- **Fix:** `auto` [no longer rounds reads](../exact-reads.md).
- **Test:** `test_awkward_models.py`, with `large_baselines`.
