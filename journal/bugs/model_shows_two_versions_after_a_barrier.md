# A model shows two versions after a barrier

**Found by** an independent test of the fixes to reads. One walk over `parameters()` gave an old dense weight and a new table. Weights that were loaded before the barrier were mixed with the newest.

**Cause.** [An earlier fix](save_after_dist_barrier_lacks_the_other_ranks_steps.md) moved the model on at any read of a whole table, but cannot see a read of a dense weight. The move kept only what differed from the old version.

**Fix.** Only a call, a copy or `state_dict()` moves the model, before it reads anything. A model that the script has changed does not move.

**Cost.** Such a walk gives [the older version](some_reads_after_a_barrier_lack_late_steps.md), as in 0.8.0.

**Test.** `model_shows_two_versions_after_a_barrier.py` in tests/bugs, and `test_model_overtaken.py`.
