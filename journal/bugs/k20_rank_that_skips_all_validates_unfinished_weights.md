# A rank that skipped all of its batches validated too soon

**Found by** a review of the known limits. Its verdict became the job's.

**Cause.** A loop with no gradient was taken for one that only scores.

**Fix.** An epoch's first loop always waits for the others' own batches. A later one waits if any rank has had a gradient in it. If that comes only afterwards, the epoch's end refuses the rank before it proposes its state. See [the design](../meetings.md).

**Rejected.** To wait after every such loop would hang a rank 0 that scores while the others wait for it outside the job.

**Test.** `tests/bugs/37-barriers-and-stops/k20_rank_that_skips_all_validates_unfinished_weights.py`, and `tests/python/adapter/test_state_meetings.py`.
