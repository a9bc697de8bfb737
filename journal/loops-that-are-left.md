# Leaving a loop commits nothing

Python lets go of an iterator in the same way for a `break` and for an error. Release 0.10.0 took both for a `break` in three places, and
each lost or repeated data in silence: a retry after an outage trained 60% of a loader twice, a caught error in a verdict ended the epochs,
and Lightning, which never asks for the batch after the last, saved a model without 30% of a slower rank's steps.

## An error that invites a retry

| option | result |
|---|---|
| The step notes that its read or push has failed | It misses `paused()`, a read after `step()`, and the script's own `ticket.wait()` |
| Every loop that is left goes on when it is asked again | `limit_train_batches`, and any `break` in a loop of epochs, must begin again as in PyTorch |
| Count the thread's `Unavailable` and `PushRefused` since the last batch began or ended | An independent test polled a barrier after each step, and lost every second epoch |
| **Hold the latest such error weakly. It has left the loop if it still exists as the loop is let go** | It covers all of them, and a handled one is gone |

The loop is found again by its batches, and not by the object that `steps()` gave, since most retries call `steps()` anew. With other
options it is refused, as they are part of the loop. One case is still ambiguous: a script that catches a timeout after `step()`, keeps that error, breaks,
and loops over the same batches. That goes on where it was, which is what the manual says of `Unavailable`.

## A loop that is never asked again

The first idea was to end a loop at the first read after its `len()` batches. But `tqdm` asks for the length too. Its `for` may go on with
`scheduler.step()`, which is refused outside a loop, or with the repeat of a dropped step. So the read only waits, and the loop stays open.

It cannot wait at the loop's end either. If rank 0 alone validates after its last batch, while rank 1 waits for it at a collective in that same
batch, neither comes further. So there is a third meeting place, which each rank reaches without waiting as it steps on its last batch.
Lightning's Trainer tells a shorter length, from `limit_train_batches` and `max_steps`. That meeting does not await the repeat of a
step that is dropped after it. Under Lightning that rank then raises `StepDropped`, and a `for` repeats it before the loop's end.

## A barrier

It raises for a drop in a loop that was left. The first version waited for the steps of any loop, and so a rank that asks with `timeout=0`
after each push was never counted. A `for` now holds an object of its own, so that its end shows also if the loop is kept in a variable. Steps of `begin()`, and of
`steps()` with no batches, are never repeated, so their tickets stay the script's own care.

## Epochs

Only `stop_job()` ends them now, also if a `break` follows it. After any other way out the same epochs may be entered again, and begin at the
top of the unfinished one, as in a restart. The cost is one line in a script that stops early and then trains on. With `resume=False` going on
still ends them: that run has no restart to mislead, and its manual promises plain PyTorch's behaviour.

A rank that has left and closes, with no error in flight, writes its session to a record. Those who wait for it raise while that session still
holds the rank. Using the record of refused verdicts was tried on paper first. But a worker ignores refusals that were there before its own
verdict, and rank 0 is often first. The first version raised for any such record after 10 s, and an independent test showed it killing the
quicker ranks of the next launch. Now it counts only if it was written after this worker's optimizer was made, or, after 10 s, if the job has
never had this rank. A rank that comes that late in a relaunch still waits, with a note in the log.
A process that ends without `close()` is still awaited, since at exit a preemption looks like a good end.

## A loader with no batch to fetch

| option | result |
|---|---|
| Swallow the errors of filler batches | The script's code still runs on them |
| A sentinel, with wrappers around the data set and `collate_fn` | `get_worker_info().dataset` is then the wrapper, and `worker_init_fn` sets its attributes there |
| Let the sampler run out, with `persistent_workers` | A loader asks once for each batch that it gives, so each lack shortens its queue for good |
| **Let it run out, and call the iterator's `_try_put_index` once there is more** | No filler, and a full queue. The method is private to PyTorch |

A subclass that hides the iterator in a generator is begun anew whenever its queue has run dry, which costs a fork.
