# An early stop held the other ranks for `start_timeout`

Found by an independent test of the fixes, before their release. Rank 0 validated and stopped the job, and rank 1's loop did not end.

**Cause.** A stopped rank that has paused before a clock keeps its place in it, since it may yet clear the stop. Without that, [a rank trained alone](stop_cleared_after_a_barrier_breaks_lockstep.md). But rank 1 had pushed that clock, and waited for its step to be saved.

**Fix.** A beat says whether its worker is stopped. The paused rank is parked if it and all that have pushed are stopped, and one of those waits for its commit.

**Considered.** Parking a rank that asked for the stop itself lets one of several ranks that decide together train alone.

**Test.** `tests/bugs/37-barriers-and-stops/early_stop_holds_the_other_ranks.py`.
