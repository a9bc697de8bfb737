# Rank 0's scoring loop hung the epochs

**Found by** an independent test of the adapter. Rank 0 waited for a rank that was waiting for it.

**Cause.** Any loop over own batches made a rank need the others' records, which they wrote only if they had such a loop too. It also closed the gap to edits.

**Fix.** A needed rank counts by its seat. A later loop over own batches takes a place only at its first gradient. See [the design](../meetings.md).

**Rejected.** To refuse such loops, or have their number declared, would break a use that the manual shows.

**Test.** `tests/bugs/37-barriers-and-stops/rank_0s_scoring_loop_deadlocks_epochs.py`, and `tests/python/adapter/test_state_meetings.py`.
