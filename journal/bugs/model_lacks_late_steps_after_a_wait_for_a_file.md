Closed in 0.10.0: see [stateful-sources.md](../stateful-sources.md).

# A model lacks late steps after a wait for a file

**Found by** its authors, who had noted it as a limit. Rank 0's `state_dict()` had none of rank 1's steps.

**Cause.** After a loop, the model [moves on](some_reads_after_a_barrier_lack_late_steps.md) only at a wait that the adapter sees.

**Open.** To move on at any read would mix versions.

**Test.** `tests/bugs/39-stale-reads/model_lacks_late_steps_after_a_wait_for_a_file.py`.
