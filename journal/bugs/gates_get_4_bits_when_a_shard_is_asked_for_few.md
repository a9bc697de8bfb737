# Gates came in 4 bits

- **Found by:** an independent test of the numerics.
- **How it showed:** A stored 1 reached the model as 0.6 to 1.4.
- **Cause:** Parts of under eight rows were never judged alike.
- **Fix:** `auto` [no longer rounds reads](../exact-reads.md).
- **Test:** `test_awkward_models.py`, with `gates_near_one`.
