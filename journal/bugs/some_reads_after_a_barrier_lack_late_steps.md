Closed in 0.10.0: see [stateful-sources.md](../stateful-sources.md).

# Some reads after a barrier lack a slower rank's steps

**Open.** It is what remains of [a save that lacked them](save_after_dist_barrier_lacks_the_other_ranks_steps.md). After own batches outside `epochs()` and a barrier, a walk over `parameters()` gives the version at which this rank's loop ended. So does any use of a closed worker's model whose weights are all in the process. `refresh()` brings the rest.

**Cause.** No code of ours runs when a collective ends, or when a dense weight of a standing model is read.

**What failed.** Moving on at the read of a table [mixed two versions](model_shows_two_versions_after_a_barrier.md). Moving a closed worker's model [hung once the job had ended](closed_model_hangs_once_its_job_has_ended.md). Moving it as a barrier returns [broke graphs](barrier_breaks_a_graph_of_the_script.md). Intercepting each use of a dense weight until the barrier has not been tried.

**Test.** `some_reads_after_a_barrier_lack_late_steps.py` in tests/bugs.
