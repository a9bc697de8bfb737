# A rebuilt job's newest checkpoint was of the empty job

**Found by** an independent test of the operator's tools. After a second power cut within 600 s of a restore, the documented commands restored no tables, and exited with 0.

**Cause.** The checkpointer saves as it starts, when the job is still empty. Nothing followed the restore, and a series stood for its highest number.

**Fix.** The checkpointer watches the job's events, and saves after a restore or a rollback. That save removes nothing, or it would rotate away the checkpoint that a second rollback needs. `restore` and `export` pass over a series' checkpoints of an empty job, and refuse a series that has no other. Empty ones are still written, since a first save shows that saving works.

**Cost.** One small request a second from each checkpointer.

**Test.** `tests/bugs/09-folders-and-slurm/restored_job_series_is_empty.py`, and `Up.ASeriesOfAnEmptyJobIsNotTakenForAModel`.
