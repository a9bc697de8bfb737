Closed in 0.10.0: see [stateful-sources.md](../stateful-sources.md).

# Rank 0's scoring between two loops unpairs them

**Found by** an independent test of the adapter. The ranks train the second loop one after the other.

**Cause.** A loop over own batches is known by its number, which counts the scoring loops before it.

**Open.** In lockstep the rank that has scored is now refused at its next gradient, but the others have trained by then. They cannot wait for it, since its skipped batches take clocks too.
Counting only loops that train is not enough: a rank that scores while the others train looks like one that has skipped every batch of their loop.
Score over the loader itself there, without `steps()`.

**Test.** `rank_0s_scoring_between_two_loops_unpairs_them.py` in tests/bugs. `test_state_meetings.py` has the refusal.
