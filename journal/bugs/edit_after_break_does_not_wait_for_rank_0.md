# An edit after a `break` from the epochs did not wait for rank 0

**Found by** an independent test of the adapter. The job took the epoch before's best model.

**Cause.** The others had moved on to the barrier after the epochs, where rank 0 had no seat yet.

**Fix.** It is [that of a rank one pass behind](edit_does_not_wait_for_a_rank_one_pass_behind.md). See [the design](../meetings.md).

**Test.** `tests/bugs/37-barriers-and-stops/edit_after_break_does_not_wait_for_rank_0.py`.
