# A rollback undid an ended worker's batches in silence

**Found by** an independent test of the operator's tools, in [the refusal that 0.9.0 adds](k5_rollback_loses_batches_of_an_ended_rank.md). It had five gaps.

| how it showed | cause | fix |
|---|---|---|
| A worker that closed while it was declared dead, or just after a rollback, was not named | It told the job nothing, and a dead worker is expected back | One with batches of its own rejoins, and then leaves |
| A second rollback went through while the others had yet to rejoin | None of them was live | Those that the last rollback dismissed count as running, if they are awaited or have batches of their own |
| A worker in the archive was not seen | Only the ledger's records were | The ledger keeps the latest such step of all that it archives, without a name |
| A rollback that was killed and run again listed nobody | Only its first round made the list | The ledger keeps the list until the rollback ends |
| A copy of a job named workers that had lost nothing | A checkpoint from before the copy counted as another job's | Former ids count too, up to the version at which the terms part |

Counting every dead worker as ended was weighed. A rank that hangs across a rollback does go back, so that would have refused ordinary use.

**Cost.** Such a worker's `close()` takes two commits, and so waits in an outage, as a live worker's does. One whose `close()` fails still counts as dead.
Outside lockstep, a worker of passes alone does not count as running until it has rejoined. The command still lists the ended ones then.

**Tests.** The script of this name, the two of the last rows, and the last four tests in `tests/python/test_rollback.py`.
