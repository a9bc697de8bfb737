# The low-level worker is told, or refuses

**Problem.** Nine open scripts of the low-level loop had one cause: the worker inferred what a script meant from what it did not do. A batch with no
push was skipped for good, though an error may have been caught. An iterator's attributes showed whether it had been put back at the cursor, and three
earlier fixes had each moved that error elsewhere. A worker that said nothing at its exit would come back.

| it guessed from | now |
|---|---|
| A missing push | The loop raises, and the batch comes again. `step.push()` skips it |
| An iterator's attributes, or a file's offset | If the script has read its cursor and a batch is unsaved, the next loop raises. A `chain()` around the source says which it means |
| Reference counts, to free a source | A weak reference, or else a strong one while a batch of it is unsaved |
| The call stack of a `SystemExit`, to find a signal's handler | Status 0 is a good end, from wherever it comes |
| A report at exit, for a rollback | The mark that each step of own batches has, and whether the job hears the worker |

## Rollbacks

Steps were marked as own batches already, but a rollback looked only at workers that had left. So a dead worker had to rejoin in order to leave, its `close()`
hung in an outage, and an exit that gave up after 10 s was never seen.

To count dead workers too seemed enough. It is not: a worker that exits while the job is down stays live or parked in the ledger until `idle_timeout`, and
both scripts roll back sooner. So the coordinator writes into the restore's command which members it does not hear, and the ledger stays a function of its
log. A new coordinator treats every member as just heard, so it also requires a beat.

This refuses a rollback beside a rank that is killed or hangs, which [an earlier entry](bugs/rollback_undoes_an_ended_worker_in_silence.md) rejected as ordinary use.
The refusal costs one option, and the other error loses data. A worker that is the only one in doubt and the only one that may run is no obstacle.
A dead worker's `close()` now waits only for its barriers, for 10 s at most.

## A drop in a pass that is left

`close()` raises if the loop never went on after the drop, and the script has not seen it on the ticket. It does not ask whether others have finished the pass
meanwhile: only joining a pass tells that, and joining claims items. It is done in Python, since a C++ caller holds its tickets itself.

## A batch that is drawn before a stop

Only a draw shows whether a source has run out, so the loop cannot ask for the stop first ([tried before](bugs/stop_at_last_batch_empties_the_next_epoch.md)). The next
loop over the same source raises, unless it is an iterator, which gets the batch. A new `islice()` of an old stream is another object, so the next loop over
anything raises for an abandoned one. To do so for every abandoned iterator would refuse a script that stops one phase and trains other data.

## Limits that stay

A barrier opens without a step that was dropped just before a `break`, and that rank's `close()` raises. In lockstep, `worker.cursor` may [wait for `stuck_timeout`](cursor-waits.md).
Both have a test, and docs/python.md states them. An iterator that takes no weak reference, such as `map`, stays in memory while it has an unsaved batch.
