# Lightning saved a model without a slower rank's steps

Found by an independent test of the adapter. The checkpoint lacked 30% of the epoch.

**Cause:** ranks met only when a loop was asked beyond its last batch, and the Trainer stops after `len()` of them.

**Fix:** ranks also say when they have had their length, and the next read waits for that. See
[loops-that-are-left](../loops-that-are-left.md).

**Test:** `test_a_rank_validates_and_saves_with_a_slower_ranks_steps` in `tests/python/adapter/test_loop_lightning.py`, and two
beside `len()` in `test_loop_own_batches.py`.
