# The age of previewed rows

## The problem

On a fleet, previews made a clock 1.5 to 1.6 times as quick, and [needed a third to a half more clocks](where-the-time-goes.md#the-second-question). 67469cb1's had cost none.

We suspected late shards and the rounding. The cause was one of [the fixes of 0.9.0](true-previews.md): a step's rows counted as old as their oldest. A cold row lacks the one or two unsaved waves, and three clocks if it was fetched early.
At that age [the damping of young rows](age-aware-steps.md) leaves a twentieth of the rate at clock 20, and under a third at clock 80. It was made for old *hot* rows, which overshoot together. Under previews those are fresh, and a large fleet's whole pass is 150 to 300 clocks.

## The measure

We imitated 400 workers for 150 clocks in one process, with the race's settings and clip. Each example stood for four. Hot rows were fresh, and cold ones two clocks old until clock 32, and three after.
A fifth of the steps were late in all runs. The figures are for seeds 101 and 102. The DLRM's seeds are noisy.

| the rows are damped by | DCN: share of the pass to the target | final loss | DLRM: share | final loss |
|---|---|---|---|---|
| *Exact reads* | 0.60, 0.58 | 0.4831, 0.4824 | 0.74, 0.60 | 0.4832, 0.4824 |
| The oldest row's age, as in 0.9.0 | 0.92, 0.88 | 0.4904, 0.4898 | Never | 0.4907, 0.4930 |
| The mean age, by the gradient's squares | 0.65, 0.65 | 0.4843, 0.4837 | 0.96, 0.81 | 0.4878, 0.4786 |
| That, with exact reads until clock 16 | 0.64, 0.62 | 0.4839, 0.4834 | 0.85, 0.91 | 0.4852, 0.4814 |
| **The hot rows' age** | 0.59, 0.58 | 0.4836, 0.4823 | 0.74, 0.61 | 0.4835, 0.4780 |
| That, with exact reads until clock 16 | 0.59, 0.59 | 0.4831, 0.4824 | 0.77, 0.60 | 0.4829, 0.4791 |
| That, with the tower damped as if 0.8 of a clock older | 0.65, 0.66 | 0.4841, 0.4843 | 0.88, 0.73 | 0.4864, 0.4821 |

The second row is what the fleet had shown: 1.5 times the clocks, and 1.5% more loss. We had expected the mean age to be enough. Cold rows have only 14 to 25% of the squares, but the damping is steep.

## The rule

The hot rows' age alone would be wrong for a model whose rows are all cold. Take one direction with a gain of k a clock, of which a share c acts through rows that are d clocks old:

    x(t + 1) = x(t) - k (1 - c) x(t) - k c x(t - d)

If c is under a half, the fresh term outweighs the old one. Then this dies away for every k below 2, which is lockstep's own limit, whatever d is. So the step's rows count as old as the hot ones, plus max(2c - 1, 0) of the difference to the oldest.
That is nothing in the race, and the whole difference, as before, if all rows are cold. A worker takes c from the squares of its own gradient in every eighth step. That is right for SGD. Under Adagrad rare rows have larger rates, so their part of the gain is larger than c. The imitation has that.

The version that a read reports is still that of its oldest part, so P2 is judged as before.

On real processes, with 4 workers, DCN and a clip, two seeds ended at 0.53398 with previews and 0.53384 exact, at 94 and 112 ms a clock.
With 800 workers the defaults ended at 0.4766, where previews had had 0.4838 and exact reads 0.4775. That was another seed, with a clip, and with all the other changes of this release.

## Late shards

One late shard made a whole tower count as old as the commit, and the table's last row shows what such a false age costs. A tower's age is now the mean over its weights. A shard that is always late is then damped less than its own part would deserve.
We did not measure that case.

## What is left

Damping fades as a table matures, so a model whose cold rows carry a sharp direction can bear a lower rate with previews than without.
