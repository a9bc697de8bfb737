# One weight for each example

## The rule

Outside lockstep, a clock's examples are one usual batch of each worker that trains. A worker's steps with weight take turns 0, 1, 2 and so on,
whatever clocks they are of. If any worker took a step's turn in a larger fleet than the present one, the step is weighed by that fleet's clock.
A round has one divisor, the mean of its steps' by their examples. The ledger holds every fact that this needs (`ledger/fleet.h`), so a restart,
a change of coordinator, the archive and a checkpoint keep them, and a rollback takes them back.

Release 0.8.0 took the divisor from three places: each worker's memory of the fleet, the coordinator's, and the others' latest batches.
Five bugs came from that. Its formula stays in `ledger/former_fleet.cc`, for stored logs.

| question | answer |
|---|---|
| Who trains? | A live or parked worker, unless all of its steps were empty or weightless. It stops counting `start_timeout` after it was parked, or after its last step with weight once four clocks have passed too |
| What is a usual batch? | The median of its last 16, or their mean if that is more. A size above all of them counts at once. A lone worker's batch is a whole clock, whatever its size |
| Where does a new name begin? | At the run's first turn, within `start_timeout` of the run's first join. Later, at the first turn that nobody has taken |
| When does a run begin? | With a join while nobody trains, unless the last run is still that young and the joiner belongs to it. It belongs if it resumes, or if its name is new and differs from a member's only in its digits. Also with the death of the last run's last worker, if those that train are all strangers that joined after its last step |
| Who resumes at its own turn? | A name that died, left a cursor, or returns while its run goes on |
| And in a pass? | The others take over a laggard's items, so its turn follows its clock. All leave the pass at one turn |

## What we gave up

**Adding up each turn's actual batches,** as DDP does. The first steps of a turn are saved before the rest are known, so they would weigh more than
the last. Four scripts that run one after another would get 1, 1/2, 1/3 and 1/4.

**A step's own size in place of its usual one.** A wave's share of a clock then depends on how rounds divide it. With batches of 1 to 4 examples, latest sizes
let a preview lie 0.66 clocks behind the one before it. With usual sizes it stayed under the story's limit of 0.3 on all of 13 seeds.

**Turns for weightless steps,** which we built first, so that a skipped batch would count. A quick logger then took thousands of turns in a fleet of two, and
the trainer was weighed in that fleet long after the logger had stopped counting.

**The least divisor** of a round's examples over `window`. The simulator's new check showed that it changed weights when the operator lowered `window`.

## Costs and limits

- After a script makes its batches smaller, they count as the old size for up to 16 steps, and move the weights less.
- A short last batch weighs by its examples. In lockstep, a clock of short batches is a whole step.
- Once all have closed, a late rank with a default name cannot be told from a new script, and trains at full weight. So does a rank that closed with no cursor and returns.
- A rank that takes more steps with weight than any other takes the extra ones in the fleet of the moment.
- A worker's record grows by up to about 80 bytes for ordinary batch sizes. The fleet's record has at most 256 spans of turns. Past that, the two most alike become one, of the larger fleet.

## The loss

Held-out log loss for seeds 0, 1 and 2, one run each, with two shards on a busy 32-core machine:
`paceline train --synthetic 2000000 --workers 16 --batch 256 --step-time 0.04 --slow-share 0.15 --spell 3`. Laggards trim, so batches are uneven.

| | the commit before | this rule |
|---|---|---|
| The default mode | 0.4917, 0.4916, 0.4916 | 0.4916, 0.4911, 0.4916 |
| With `--preview` | 0.4988, 0.4960, 0.4974 | 0.4978, 0.4962, 0.4951 |

The rule changes nothing that these runs can show. But release 0.8.0, with its previews and `--bits 32`, ended at 0.4917, 0.4912 and 0.4915.
So [today's previews](true-previews.md) cost this job 1%, and the cause is not known.

## Tests

`RandomFleets` compares the ledger with a plain model of the rule through joins, deaths, parking, reloads and rollbacks. In every run of the simulator,
`WeightOracle` counts each name's turns, and bounds each round's divisor. The `SlowRank` stories require the exact weight under faults.
