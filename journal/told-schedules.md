# A schedule is told, and follows the run's steps

Release 0.9.0 found a script's scheduler by itself, patched its `step()`, and let a relaunch name any rate. It then worked out from ratios
whether that rate was a new base, one that the run had reached, or the operator's. Twelve open bugs came from this, nine of them wrong answers, and
several fixes had made the next one. The cause is that a number does not say what it means: a relaunch with `lr=0.25` may want a new base, or
may have loaded its own checkpoint.

Now a loop moves only what `scheduler=` names, and a known name with other settings is refused. `loop/schedule.py` counts, `loop/stretch.py`
moves the schedulers, and `loop/rates.py` saves them with an epoch.

## The position

A step trains at the run's steps before it, divided by `workers`. Each loop gives the whole fleet's count under some name: the ledger's for a
pass, and a row that every step pushes for other batches. A count may be older than the loop, so the schedule subtracts what is not its own.

| what is subtracted | where it is kept | why there |
|---|---|---|
| Earlier runs' steps | A record, which each worker writes or reads before its first push | A pass over files, a named source and a continued pass go on through runs. The first unnamed run records 0, so a pass of an earlier release keeps its place |
| Earlier loops' steps | `Rates.counted`, saved with each epoch | A restart skips finished epochs |
| Later loops' steps | A record at the end of a loop with `limit=` or a named source | A restart comes through that loop when the count has gone on |

Seven batches on two workers are three and a half rounds. These were the choices for the half:

| option | result |
|---|---|
| Always round up at a loop's end | It is DDP's count for an epoch. But with `limit=1000` and 800 workers each loop would count 2 for 1.25, and a `OneCycleLR` would run off its end after 62% of the data |
| Never round | Ten epochs of seven batches end at 35, where a script that is sized as under DDP expects 40 |
| **Round up when a source runs out, and carry the fraction over at a limit** | Both are right |

The first sketch let each rank count its own batches outside a pass. Ranks with four batches and one then begin the next loop at positions 4
and 1, and train one round at two rates. So those loops count in the fleet's row too. With uneven ranks the position is then behind the
rounds, which is what the contract says.

## The script's own `scheduler.step()`

Scripts keep that call, and it may be bound early, wrapped, or made on each batch of a group. Patching the method missed the first two. So
nothing is patched. When the script asks for its next batch, the loop looks whether a scheduler's count has moved, steps a copy of its state
once, and compares. If that explains the rates, it puts the state back. Anything else is refused.

The sketch undid the call at `optimizer.step()` too. That accepts `scheduler.step()` before `optimizer.step()`, for which PyTorch trains one
position later, so the result would differ in silence. It is refused. A scheduler that is not PyTorch's has no `last_epoch`, so all plain
entries of its state stand for its count.

Outside a loop the call is refused, and so is loading the scheduler. Allowing a scheduler that has moved before the first loop was considered,
since a relaunch's settings would differ anyway. But a job of an earlier release has no settings, and its steps would count twice.

## Refusals that must not lock the script out

- A script that forgets `scheduler=` is refused after one step. Its fix must not be refused as "other settings", so whether a scheduler is
  given is no setting, and a resumable loop counts its steps whenever the optimizer has any scheduler.
- A second optimizer in one launch takes over the first one's counts. Otherwise its new scheduler would begin at the run's steps, not at 0.
- A skipped step counts, so a validation loop in `steps()` would move the optimizer's scheduler. A loop of two or more rounds in which this
  worker has skipped every one is refused, unless the script has stepped the scheduler there or has given that loop its own `scheduler=`.

## `paceline lr`

It replaces the rate that a group was made with, and no script overrides it. The rough cut took "the table's rate differs from the declared
one" for a command, which misses a command back to that rate. The ledger now says whether there is one. A rate that is new to the job is refused
after a command, since it would have no effect. A saved `state_dict()` has the rate that each group was made with, so a decayed `lr` that is
loaded before the wrapping is not taken for it.

## Earlier releases' jobs

| what the job has | what happens | why not carry it over |
|---|---|---|
| A pass | It goes on, and the schedule is worked out again. With a scheduler that is not given, it is refused before the first step | |
| A pass under `schedule=` | Refused | Its position includes other scripts' steps |
| `epochs()` | Refused. The error shows their state and rates, and has them whole | The rates would need the old ratios |
| An optimizer's `state_dict()` | Refused | Its `lr` may have the schedule or the operator's rate in it |
| An unnamed edit of 0.7.0 | A named edit in such a place is refused until the job has taken another step | Nothing says whether it is the same edit |

## What is not noticed

A changed lambda. A relaunch between two epochs with half the batch, whose `LambdaLR` is sized by a variable, goes on at the run's steps.
Release 0.9.0 refused that by calling the function, and so refused a script whose batch grows by design. Schedulers that keep their size in
their state, as PyTorch's others do, are refused.
