Closed in 0.10.0: see [one step() for each batch](../one-step-for-each-batch.md).

# Lightning's limit on a pass counts anew after a restart

A lead from an independent test of the PyTorch adapter. With `limit_train_batches=4` and a crash after two batches, the epoch trains six. **Open.**

**Cause:** Lightning counts this launch's batches, and the pass goes on where the job is.

**Weighed:** ending the epoch by the pass's progress would break a script that takes one long pass in short epochs, and one whose workers each have the limit. A refusal, as of `max_steps`, would hit every trial run.

**What failed:** a prototype recorded the pass's progress as each of Lightning's epochs began, and shortened an epoch that had such a record by what had come since. A second one also recorded the epoch's end, and shortened only an unfinished epoch. Each mends this script, and breaks a run that has no fault. These are the batches trained, with a limit of 4 and one long pass:

| Case | Right | Today | Any epoch | An unfinished epoch |
|---|---|---|---|---|
| A crash after two batches | 4 | 6 | 4 | 4 |
| Two epochs, and a crash in the second | 8 | 14 | 8 | 10 |
| The script is run again, for the pass's next batches | 8 | 8 | 4 | 8 |
| A second worker begins three batches later | 8 | 8 | 6 | 6 |

The limit is each worker's, and the progress is the fleet's. A record for each worker would still count the others' batches as its own after a crash.

**What it needs:** a count of batches for each worker, pass and epoch, saved with each step. That is a change of stored format. To skip finished epochs, the script would also have to name its run, as `epochs()` does.

**Test:** `tests/bugs/35-own-batches/lightning_limit_on_a_pass_counts_anew_after_a_restart.py`.
