# A dead rank 0 stalled a shared pass

**Found by** a review of the known limits. The others waited 30 minutes and failed, though all kept the same state.

**Cause.** Rank 0 was needed wherever there was a state.

**Fix.** A worker does without rank 0 if it has itself changed every entry and scheduler, and has always come to the job's values. Otherwise `status` names rank 0. See [the design](../meetings.md).

**Open.** An entry that nobody has changed yet still needs rank 0. To wait only once rank 0 alone had changed one would lose the verdict of a rank 0 that validates every fifth epoch. `dead_rank_0_stalls_a_state_with_an_unchanged_entry.py` shows it.

**Test.** `tests/bugs/37-barriers-and-stops/k39_dead_rank_0_stalls_a_shared_pass.py`, and `tests/python/adapter/test_state_meetings.py`.
