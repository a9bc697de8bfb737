# The job and the loss target

To say that one mode reaches a loss sooner than another, the data and the loss must be fixed before
anyone looks at the contenders. Both were fixed here, when only lockstep had been run.

## The job

| | |
|---|---|
| Log | `SyntheticLog`, seed 0: 4,194,304 training examples and 100,000 held out. A test pins them |
| Keys | 16 fields of 31 to 1,048,575 keys, each drawn in proportion to about 1 / rank. The pass touches 1,422,974 |
| Teacher | A factorization machine of rank 4. 25.6% of examples click. It scores log loss 0.4421 and AUC 0.807; a constant scores 0.569 |
| Model | A weight and 8 factors a key, and a tower of 16 units. Adagrad on sums |
| Fleet | 128 workers with batches of 64, so a pass is 512 clocks. A batch takes 0.25 s, a tenth of it fixed cost |
| Laggards | 6 of the 128 run 3x slower at any moment, in spells of 30 s on average |
| Seeds | They change the initial weights and the spells, not the log |

Real files were no option: the public ones that we could get are 8 to 25 clocks long for such a
fleet. A linear teacher was none either. It would make the problem convex, which is the easy case
for old gradients. This one has a plateau, where the weights are learned and the factors are not
yet, and too large a rate keeps the model on it.

## The target

Lockstep in one process, seed 0, held-out log loss, at commit `e59d0a6`:

| rate | a quarter | half | three quarters | end |
|---|---|---|---|---|
| 0.02 | 0.5230 | 0.5142 | 0.5031 | 0.4931 |
| 0.035 | 0.5132 | 0.4957 | 0.4884 | 0.4844 |
| 0.05 | 0.5064 | 0.4933 | 0.4874 | 0.4837 |
| 0.07 | 0.5048 | 0.4926 | 0.4869 | 0.4834 |
| 0.1 | 0.5047 | **0.4925** | 0.4867 | 0.4832 |
| 0.14 | 0.5283 | 0.5092 | 0.4943 | 0.4882 |
| 0.2 | 0.5306 | 0.5254 | 0.5145 | 0.5028 |

**The target is 0.4925**, what lockstep reaches half-way at its best rate. That is well past the
plateau, and the curve is still steep enough there for the time of crossing to be well defined. A
target near the final loss would turn noise of 0.0002 into a tenth of the pass.

The model's output later came to start at the data's click rate
([why](age-aware-steps.md)). The log and the target stayed.

## Tuning every contender alike

Each got the same four rates and three seeds, on real clusters (`benchmarks/modes --suite rates`).
Mean seconds to the target, and the final loss:

| rate | plain lockstep | plain SSP, s = 3 | plain SSP, not age-aware | the default |
|---|---|---|---|---|
| 0.035 | 223, 0.4837 | 196, 0.4837 | 194, 0.4837 | 82, 0.4844 |
| 0.05 | 198, 0.4827 | 182, 0.4832 | missed, 0.4939 | 69, 0.4832 |
| **0.07** | 195, 0.4828 | 173, 0.4828 | missed, 0.5129 | 65, 0.4829 |
| 0.1 | 219, 0.4836 | 210, 0.4843 | missed, 0.5194 | 71, 0.4830 |

So plain SSP runs with our age rule, which makes it the stronger rival. These runs shared a machine
four ways; the published ones were made afresh. One thing that we did not give lockstep on a cluster
is a rate that ramps up. In one process that lowered its half-way loss from 0.4918 to 0.4916, which
is worth about 2% of its time.

## The published runs

[The headline](../docs/modes.md) was first measured at `09e73a4`, with rounds of 50 ms. Rounds and
lockstep's commit changed afterwards, so all five settings ran again at `8f56350`, up to seven at once
on 32 cores and one disk. No run failed, was repeated or dropped a step. Seconds to the target, and
the final loss:

| setting | seed 0 | 1 | 2 | 3 | 4 | ms a round | mean at `09e73a4` |
|---|---|---|---|---|---|---|---|
| Plain lockstep | 187.5, 0.48275 | 192.2, 0.48290 | 187.1, 0.48286 | 180.1, 0.48272 | 185.3, 0.48285 | 749 | 186, 0.4828 |
| Plain SSP | 163.1, 0.48262 | 178.5, 0.48313 | 168.6, 0.48275 | 172.6, 0.48280 | 163.4, 0.48271 | 210 | 168, 0.4828 |
| Lockstep with trim | 66.1, 0.48258 | 65.8, 0.48267 | 66.8, 0.48279 | 66.7, 0.48277 | 70.7, 0.48288 | 266 | 68, 0.4827 |
| Async | 66.6, 0.48303 | 64.6, 0.48272 | 65.4, 0.48293 | 62.9, 0.48277 | 67.8, 0.48318 | 120 | 67, 0.4831 |
| The default | 65.7, 0.48303 | 67.0, 0.48309 | 67.4, 0.48310 | 66.9, 0.48311 | 67.2, 0.48315 | 124 | 66, 0.4830 |

The default's slowest run is 2.67 times as fast as plain lockstep's fastest, and 2.42 times as fast as
plain SSP's. Its loss is above lockstep's on every seed, by 0.04% to 0.08%, so that cost is not noise.
A shared disk could flatter the ratio, but plain lockstep took 394 s for the pass, and 512 steps of a
laggard alone take 384 s.

Seed 0 of `--suite rounds` ended at 0.48297, 0.48285, 0.48315 and 0.48299, with rounds of 11, 57, 119
and 197 ms. The three tours ended at 0.48275, 0.48283 and 0.48257. The other suites were not repeated.

## What surprised us

- Lockstep with trim is within 1% of the default's time to the target, at lockstep's loss. Its
  commits cost a tenth of its goodput, and fresh gradients win most of that back. It needs a loop
  with micro-batches, and a commit that is short beside a step, so bound 3 stays the default.
- We looked for a setting in which async ruins the model, and found none on a real cluster: not
  stalls of 50 s, nor caches, nor steps of 5 ms. However unevenly workers run, each has one step in
  flight, so the mean gradient misses about one clock of updates. The clocks between a read and the
  slowest worker, which reached 125, say little about that.
- Cached and prefetched reads bought no speed here, since a read takes a few milliseconds of a
  250 ms step, and caching cost 0.06% of loss. Reads stay fresh by default.
