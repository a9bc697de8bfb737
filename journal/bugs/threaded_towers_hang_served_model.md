# A served model that ran its parts in threads hung

Found by an independent test of serving. It came with the hooks that give a part its own version, and was never released.

**Cause:** a part's call in another thread counted as a call of its own. It waited for the model's call to end, which waited for it. So did a pool inside `scorer.snapshot()`.

**Fix:** one rule for scorers and followers: a call shares the version of another thread's open block, or of its call of a module that contains this one. A scorer's block ends after those calls do.
Since several threads may now read one snapshot, losing it no longer loads new parameters in the middle of a call.

**Cost:** a part that is called by itself during another thread's call of the model gets that call's version, not the newest.

**Tests:** `tests/bugs/25-client-hangs/threaded_towers_hang_served_model.py`, `tests/python/test_torch_scoring.py`.
