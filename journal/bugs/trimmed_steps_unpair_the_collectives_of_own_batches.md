# Trimmed steps unpaired the collectives of own batches

**Found by** an independent test of the clients. With `micro_batches=`, a slow rank took more steps, and its last `all_reduce` had no peer.

**Cause.** Collectives were refused only in a pass, or after a repeat.

**Fix.** They are refused at the first step that is trimmed. The error says to reduce after the loop, or to write `trim=False`.

**Test.** `tests/python/adapter/test_loop_collectives.py`.
