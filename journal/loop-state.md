# The loop's own state

## The problem

One worker matched PyTorch, but a fleet, a restart or a second day did not. With one slow worker of three, a linear decay
ended early and a fifth of the pass was trained at a rate of 0. Day 2 began at day 1's floor. After a restart, finished epochs
yielded nothing, so early stopping fired. The adapter had guessed: that a clock is a step's worth of data, that any scheduler
in the job is this script's, and that a loop with no batches is harmless.

## The choices

| Question | Options | Chosen, and why |
|---|---|---|
| What a schedule counts | Clocks; the ledger's `progress`; a counter table; the pass's saved items | Saved items, which come with every view. `progress` divides by the live workers, so it speeds up while one is parked. A table needs a read in each step, and float32 counts to only 2²⁴ |
| How many workers a step of DDP has | `WORLD_SIZE`; the live ones; the most that shared a pass | The most, or `workers=`. A crashed process stays live for a while, so only connected ones count. Too large a number leaves a decay unfinished, which costs less than a rate of 0 |
| A fast worker's scheduler is ahead | Compute rates on a hidden copy; take its last step back | Take it back, so that `param_groups` and the script's logs are true. The step is replayed first, and stands if the script has changed the rate by hand too |
| Finding schedulers | The garbage collector; only `scheduler=`; a descriptor on `LRScheduler.optimizer` | The descriptor, with `scheduler=` for the rest. Requiring the option would refuse every released script. It does patch one public attribute of PyTorch |
| Restart or another day | A name each day; the passes | The passes: the record names the one that it is in. Other batches tell nothing, so there a schedule that has fallen to its floor is refused. That test looks ahead, and is the one guess left. It can only refuse |
| The barrier | A pass with an item for each worker; a table of heartbeats; the beats | The beats. An open step is given up when it is slow, and a table needs a thread. It costs up to 0.3 s an epoch, since a view answers every second beat |
| Whose state counts | Rank 0's; whoever changed a value | Whoever changed it. A job has no ranks, and a rank that does not validate needs the verdict |
| A second experiment | Compare hyperparameters; refuse every finished pass; refuse using the model | The last. A comparison misses a changed loss or seed, and late workers must get past finished passes |
| A collective in a pass | Patch `torch.distributed`; the group's count of collectives | The count, though its name is private. It sees DDP's own too |

## Wrong guesses

- Keeping every use of the model at the validated version after `paused()` would have left a released evaluator on an old
  model for good. Two tests said so. Only `state_dict()` goes back to it.
- "Has moved and falls no further" took a warm-up for a finished schedule, on two seeds of the differential test. It must
  also be below its peak.
- Lightning's DDP itself was not at fault. It adds its sampler only to a `DataLoader`, and `steps()` is none. With the sampler
  given by hand, two ranks ended on the same bias as plain Lightning, to every digit.
- Two seeds of the comparison with DDP failed once each under load, both with a scheduler stepped by epoch, so the schedules were
  suspected. Random sleeps in the library's calls (28 runs) and stopping the processes at random (40 runs) showed nothing. One of
  about 80 plain runs in a row failed: a worker had stood still for 48 s in a step, and was declared dead. Freeing a snapshot of a cluster
  that had ended waited a second, and the garbage collector does that in whichever thread it meets. One run's garbage took 6.4 s to
  collect, and takes 0.4 s now that a release does not wait without a coordinator. No stack was taken during the stall itself.
- A plateau's record holds the rate that all schedulers have led to. Restored first, it had a decay beside it applied twice.
  Restored last, it cut a warm-up by one step's ratio. It now comes last, and repeats only whole reductions.

## What still differs

A rate that a script computes from its own count of steps follows that worker, and is refused only once it is 5% of a pass
off. So does a scheduler that is stepped every hundredth batch. To make that one follow, a worker would have to learn the period
and its offset from two moves, and could still be a move off, so it is refused in the same way.

After a rollback to an earlier epoch, `epochs()` first went on with the present one and counted those between as finished. It
now raises. Going back by itself would need every worker to turn round at one barrier, and the state's starting values.

## Cost

With a `LambdaLR`, keeping the position takes 43 µs a step before, and 40 to 54 µs after, for a lone worker on a loaded machine.
One that must take back every second step pays 100 µs. In return a laggard no longer reads the record after each clock that it
skips, and no loop begins with a search of the heap.
