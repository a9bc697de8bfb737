# Early rows drowned a pretrained table

- **Found by:** an independent test of the numerics.
- **How it showed:** Rows in tight clusters ended at 15 times the exact run's loss. Another fine-tuning ended at twice.
- **Cause:** Early rows came in 4 bits unless a sample of 64 had one common mean. A row could be off by 43%.
- **Fix:** `auto` [no longer rounds reads](../exact-reads.md).
- **Test:** `test_awkward_models.py`, with `pretrained_clusters`.
