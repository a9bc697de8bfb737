# Prefetch lost a batch at each break

**Found by** an independent test of the adapter. Of a stream that was left after every ten steps, every eleventh batch was never trained.

**Cause.** The batch that was drawn early lay in the loop's queue, which went with the loop. So did one that was left unpushed, dropped after the break, or drawn before a stop.

**Fix.** The next loop over the iterator takes its account over.

[The account of batches](../own-batches.md) has the design, what failed and the costs.

**Test.** `prefetch_loses_a_batch_at_each_break.py` in tests/bugs. `tests/python/test_own_batches.py` has cases of the same kind.
