# A schedule through launches, `drop_last` and changed functions

The manual puts a scheduler at the run's steps divided by `workers`, sized as under DDP. Release 0.10.0 missed that in four ways.
[told-schedules.md](told-schedules.md) has the design that this builds on.

## A launch that lacks the run's earlier loops

A daily script with one new pass began at 0.04 on each of three days, where it should have begun at 0.04, 0.36 and 0.68.

| option | result |
|---|---|
| Refuse a launch that skips finished loops | A daily script must then name all earlier days, for ever |
| Record each loop's rounds, and add those that the launch lacks | The record grows with the days, and with each loop that has a `limit=` |
| Record the last loop's name and position | A restart skips finished epochs, so it cannot say whether it has had that loop |
| **Record the furthest position, and where each loop began** | Two small records. The launch's own position is saved with each epoch |

A scheduler is known by the settings that it was made with, and a later day with another one is refused. The steps of a pass that was never
finished count only once it is. The cost is a read at a loop's beginning and a write at its end, if it has a scheduler.

The first version did this in the unnamed run too. An independent test showed a daily script whose `OneCycleLR` is sized for one day: it
crashed on its second, and a linear decay would have trained at 0 from then on. Nothing there says whether a schedule is for one day or for
all, so only a named run goes on. That test also found that a cycle which ends exactly with an epoch still raised in the next.

A script that makes the same scheduler anew for each pass says so by doing it, and that kind then always begins at 0.

## Data that lasts for days

A place for each loop was not enough, since a `FilePass` or a queue has more on each day, and other loops come between. So the end of a loop also records its count,
and its position then. A new loop starts from the furthest position and that count. One that lasts has no place of its own.

| option for a loop that lasts | result |
|---|---|
| Move it to the furthest position as it begins | A restart passes through it with nothing new, and would then come to its unfinished epochs at another position than at first, and be refused |
| **Move it to its own last end, and to the furthest only if it has new steps** | A restart comes to each later loop where it did before |

If a restart does find new files, a later pass is behind its place. It is then treated as one that lasts. The steps of an unfinished loop still count only
once the launch has come to it.

## `drop_last`

A run whose schedule 0.10.0 has begun keeps the old count, since its later loops have recorded where they began.

With 1,000 examples, batches of 32 and two ranks, DDP takes 15 steps and a pass has 31 batches.

| option | result |
|---|---|
| Cut the pass to 30 batches | It changes which items a pass has, also in jobs that are under way |
| Round down | With 1,023 examples DDP pads and takes 16, and the schedule would end short |
| **Count DDP's rounds, and train the further batches at the last one's rate** | Both are right |

`len(loader) // 4` under `accumulate=4` is short by one step an epoch, since a short group is a step. Nothing says whether a script has
rounded down or up, so that stays. But its `OneCycleLR` raised at every launch, and a longer one is refused. It now stays at its last rate.

## `min_workers`

Dropping the fallback makes the manual's recipe right, and in silence quadruples the pace of a schedule that was sized by the reference for four
workers. Setting `worker.workers` from it comes too late for a scheduler that is made before the optimizer. So such a scheduler is refused
until the script says how many workers it is for.

## A changed function

Comparing its code and closure would refuse a renamed variable or another Python. So it is called at about 70 positions up to a million, a
fifth apart, and launches compare a checksum. Release 0.9.0 called it in the middle of a run, and refused a batch that grows by design. Now both
launches call it at the same place in the script. An independent test showed that calling it spoils a function with a memory, and that one which reads
`state` was taken for another in a restart. So only a function of plain numbers and `math` is called. A milestone that moves
between two sampled positions is not noticed. [Later](what-a-script-does-not-say.md#a-function-of-a-scheduler), functions that read other objects were added.

## The upgrade from `schedule=`

Going on at the old count would apply the decay twice in a script that follows the changelog of 0.10.0, and starts at the rate reached. So a
run with an old schedule's name is refused, and told the position.
