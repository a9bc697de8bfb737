# After `mv` of a running job in memory, the commands' advice destroyed the model

**Found by** an independent test of the operator's tools. After a move to another file system `up` said to run `down`, which refused and said that `--force` gave up the steps saved during the copy. There were none, but `--force` killed the replicas, and all 50 steps with them.

**Cause.** A replica in memory saves only into its own folder, which `mv` had deleted. `down` had no way to fetch its state, and used the words meant for a job with a log.

**Fix.** `down` pauses the old coordinators, and directs each old replica's next save to an empty draft in the new folder, through a file in the replica's memory. The drafts then replace the copies, as in [steps_during_move_are_lost](steps_during_move_are_lost.md). If a save fails or a shard lacks the last version, the old job runs on, and the refusal says that `--force` may leave only the checkpoints.

A checkpoint from the old nodes was the other way. It needs a round to commit, and a restore into a new job afterwards.

**Test.** `tests/bugs/09-folders-and-slurm/moved_memory_job_is_killed.py`, and `MovedFolder.DownHasAJobInMemorySaveInTheNewFolder`.
