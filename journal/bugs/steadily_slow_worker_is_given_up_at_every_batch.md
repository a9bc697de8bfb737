# A steadily slow worker was given up at every batch

**Found by** an independent test of the modes. With steps of 1.5 s among others of 0.1 s, it saved 3 batches of 20.

**Cause.** Its own pace was that of its last saved step, and was frozen for a minute after each lapse. Workers that only read counted in the fleet's.

**Fix.** [It reports a pace of its own](../a-workers-own-pace.md), which counts in lockstep too.

**Test.** `tests/bugs/50-gray-failures/steadily_slow_worker_is_given_up_at_every_batch.py`, and the search in `tests/sim/paces_test.cc`.
