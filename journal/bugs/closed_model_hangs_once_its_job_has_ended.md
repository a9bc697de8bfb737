# A closed worker's model hangs once its job has ended

**Found by** an independent test of the fixes to reads. `state_dict()` of a dense model waited for a job that had been stopped.

**Cause.** After a collective or `destroy_process_group()`, [an earlier fix](save_after_dist_barrier_lacks_the_other_ranks_steps.md) read the newest version, also for a model that no longer needed its job.

**Fix.** Once its worker has closed, a model moves only if it has rows that it must read from the job anyway.

**Cost.** Any other has [the version at which its own loop ended](some_reads_after_a_barrier_lack_late_steps.md), as in 0.8.0.

**Test.** `closed_model_hangs_once_its_job_has_ended.py` in tests/bugs.
