# Some reads after a barrier lacked a slower rank's steps

It is what remained of [a save that lacked them](save_after_dist_barrier_lacks_the_other_ranks_steps.md). After own batches outside `epochs()` and a barrier, a walk over `parameters()` gave the version at which this rank's loop had ended.

**Cause.** No code of ours ran when a collective ended, or when a dense weight of a standing model was read.

**What failed.** Moving on at the read of a table [mixed two versions](model_shows_two_versions_after_a_barrier.md). Moving a closed worker's model [hung once the job had ended](closed_model_hangs_once_its_job_has_ended.md).

**Fix.** `dist.barrier()` and `worker.barrier()` move the whole model before they return. A test in `test_model_overtaken.py` pinned the older table, and now asks for the newest.

**Cost.** Each such barrier reads the dense weights, and waits up to 30 s for a job that is away.

**Open** for a closed worker, and for other collectives. A script may run one of those for each parameter of a walk, so a move there would mix versions again. `refresh()` brings the rest.

**Test.** The script of this name. `reads_after_a_reduce_or_close_lack_late_steps.py` is expected to fail.
