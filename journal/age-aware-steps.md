# Age-aware steps

## The problem

An operator must be able to switch modes without retuning. On [the job](job-and-target.md), they
could not. A rate of 0.07 ends at a loss of 0.4834 in lockstep, and at 0.4922 if every gradient is
one clock old. One clock is the least there is outside lockstep: a worker reads as soon as it has
pushed, and the fleet's pushes have not been committed by then.

We started with 1 / sqrt(1 + age), which had looked good in an earlier small simulation. It ended at
0.4859, and retuning did not get it near lockstep either.

## What we found

All of this is from `tests/age_study`, which trains the real model in one process, in ten seconds,
with a chosen age and round size. Commit `f685686` has every rule below.

**The harm is done in the first clocks.** With the first tenth of the pass in lockstep and no damping
at all, an age of 1 ended at 0.4833, the same as lockstep. Adagrad's first steps are of full size on
every hot key at once, so the logit overshoots. With old gradients it swings for much longer, and the
swings swell the hot keys' accumulators for good. Their factors then learn too slowly to leave the
plateau. So 1 / sqrt(1 + age) damps too little at first, and too much for the rest of the pass.

That suggested a damping that fades as the table is trained for t clocks.

| tried, at an age of 1 | loss half-way, and at the end (lockstep: 0.4926, 0.4834) |
|---|---|
| 1 / (1 + 2 age / sqrt(t)), the form known from delayed SGD | 0.4958, 0.4844: fades too slowly |
| 1 / (1 + (4 age / t)^2) | 0.4948, 0.4841, but 0.524 at an age of 4 |
| **1 / (1 + 4 age / t)** | 0.4943, 0.4839 |
| Like the last, and damping what the accumulator receives too | 0.4935, 0.4834 on seed 0, and worse than the last on seeds 1 and 2 |
| No damping, and the tower at a tenth of the rate | 0.5230, 0.4991. We had wrongly blamed the tower |

**Short rounds need more.** We expected them to help, since a delay spread evenly is easier to
stabilise than one that comes in whole clocks. But Adagrad on eight small sums moves four times as far
in its first clock as on their total. The rule divides by the fourth root of the round's share.

**The model had a share in it.** The first form was still 30% slower to the target than lockstep on
a real, busy cluster (352 to 376 clocks against 272), unless it had a warm-up in lockstep (282). The
output started at a click rate of 50% and not 26%, so the first gradients were huge, and damping
only made them last longer. Starting it at the data's rate, as is usual for click models, closed
the gap with no warm-up. Lockstep gained from that too, and was tuned again.

## The rules side by side

Final loss, as the mean of three seeds, all at the rate 0.07. Lockstep ends at 0.4829.
`age_study --rule R --ages A --seed S` gives each run.

| age in clocks | none | 1 / sqrt(1 + age) | the same, only past 2 | AdaRevision | **ours** |
|---|---|---|---|---|---|
| 1 | 0.4842 | 0.4836 | 0.4842 | 0.4837 | **0.4831** |
| 1.25, in rounds of 1/8 clock | 0.5209 | 0.5065 | 0.5209 | 0.4835 | **0.4831** |
| 2 | 0.5027 | 0.4854 | 0.5027 | **0.4839** | 0.4842 |
| 4 | 0.5233 | 0.4952 | 0.5213 | 0.4904 | **0.4868** |
| 0 for a tenth, then 4 | 0.5049 | 0.4860 | 0.4842 | **0.4835** | 0.4842 |
| 0 for a tenth, then 8 | 0.5221 | 0.4905 | 0.4945 | **0.4846** | 0.4884 |
| 0 for half, then 32 | 18.1 | **0.4918** | 0.5881 | 0.5055 | 0.4923 |

Ours is `min(1, sqrt(3 / (1 + age))) / (1 + 8 age / (share^(1/4) (1 + t)))`.

AdaRevision is the real rival, and wins at steady ages of 2 to 8 once the first clocks are past. We
did not take it. It needs two more floats for each weight on the servers, and each read and each
push would have to carry a second float too. It also serves only Adagrad. Ours is one number a
round, and is best at the ages that fresh reads have, about 1.

On real clusters, the default setting with `--no-age-aware` ended at 0.487 to 0.521 in six runs,
and with the rule at 0.4830. Plain SSP without it needs half the rate to converge at all.

## What is not known

[Fresh towers](fresh-towers.md) has what real models then showed, and the two rules that were added for them.

The constants come from one model, with Adagrad. Every optimizer gets the same rule, but we have not
measured convergence with the others. With a constant step, as in SGD or Adam, weights do not slow
down as the table ages, so the part that lasts may be too gentle there. A table that is old when its
data changes abruptly is not treated as young again.
