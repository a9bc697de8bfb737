Closed in 0.10.0: see [adapter-runs-and-verdicts.md](../adapter-runs-and-verdicts.md).

# A process that only scores holds the others

**Found by** a review of the known limits. After a barrier it held the next lockstep clock, and with an `Optimizer` it holds an edit.

**Cause.** It looks like a rank that is slow to begin.

**Fix.** Only in part. A worker that has never begun a step, and comes to a barrier inside its own `paused()`, is not called back. See [the design](../meetings.md).

**Open.** The edit, and a barrier outside `paused()`. To leave out every worker with no step would leave out a rank with no batches in the first epoch, or one that still validates the starting weights. `status` names the process.

**Test.** `tests/bugs/37-barriers-and-stops/k50_process_that_only_scores_holds_the_others.py`, and `tests/python/test_barriers.py`.
