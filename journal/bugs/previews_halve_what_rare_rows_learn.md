# Previews halved what rare rows learned

- **Found by:** an independent test of the numerics.
- **How it showed:** A short run on rare ids ended at twice the exact run's loss.
- **Cause:** Cold rows were damped for an age in which nobody had pushed to them.
- **Fix:** [That chance now counts](../rare-rows-age.md).
- **Test:** `ReadProgress` in `tests/client/tower_reads_test.cc`, and `test_awkward_models.py` with `long_tail_of_rare_ids`.
