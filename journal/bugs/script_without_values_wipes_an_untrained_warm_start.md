# A script without values wipes an untrained warm start

**Found by** an independent test of the PyTorch adapter. One script uploaded pretrained rows. The next gave none, as the manual allows, and reset them all.

**Cause.** Until a job's first step, a relaunched rank 0 replaces the starting weights. Only a load that had been seen after `convert` was guarded.

**Fix.** A start is not replaced by a script that leaves something to the job: one that gives the start's name and is not seen to load, or one that lacks the `values=` of a table. It trains on the job's weights.
A test had pinned the replacement under the same name, and now expects the opposite.

**Test.** `script_without_values_wipes_an_untrained_warm_start.py` in tests/bugs, and tests/python/adapter/test_state_start.py.
