Closed in 0.10.0: see [stateful-sources.md](../stateful-sources.md).

# A late worker that nobody has announced misses the epochs

**Found by** its authors, as what [a fix](late_worker_misses_epochs.md) had left. It ends well, with none of its batches trained.

**Cause.** It makes the same calls as the first worker's restart, even with the same batches.

**Fixed for named workers.** The job records the names that have entered the epochs. Another name is refused if epochs over own batches have been finished without it.
So a script that draws a new name in each launch must give `rank=0`.

**Open** for workers with neither rank nor name. To refuse those would refuse the restart of every script with a plain `connect()`. Whether the first worker is still connected tells nothing once it has ended.

**Test.** `test_state_own_loops.py` has the named case. The script of this name is expected to fail.
