# A stop that both ranks clear holds a close

**Fixed in 0.10.0:** see [named-stops](../named-stops.md).

Found by an independent test of the fixes. It is open. As in [the fixed case](cleared_stop_holds_a_ranks_close.md), a rank closes with a step pending in lockstep. But the rank that stopped the job has cleared its stop too, and waits outside Paceline. The close takes `start_timeout`, where 0.8.0 ended at once.

**Cause.** A paused rank that has cleared a stop may be about to train, so its clock waits for it.

**Why it stays.** The job cannot tell that rank from one that trains a moment later. Letting the clock pass would train it with one rank's batch alone, as 0.8.0 did.

**Test.** `stop_that_both_ranks_clear_holds_a_close.py`.
