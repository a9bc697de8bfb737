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

## The figures that release 0.1.0 published

They date from before quorum rounds. We took them as the answer to the customer's question, and they were not: compute was
sleep, the model was small, and the only rivals were our own modes. [The race](race.md) replaced them. "Plain" means with
neither catch-up nor trim.

![Held-out loss against seconds. The default, async and lockstep with trim reach the target in 65 to 67 seconds, plain SSP in 169 and plain lockstep in 186.](loss-by-time.svg)

128 worker processes train one pass over 4.2 million synthetic examples, in steps of 0.25 s, on 4
shards of 3 durable replicas. At any moment 6 workers run three times slower, in spells of 30 s.
The target is a held-out log loss of 0.4925. Figures are means of 5 seeds, with their range.

| setting | seconds to target | final loss | goodput |
|---|---|---|---|
| Plain lockstep | 186 (180 to 192) | 0.48281 (0.48272 to 0.48290) | 34% |
| Plain SSP, s = 3 | 169 (163 to 179) | 0.48280 (0.48262 to 0.48313) | 36% |
| Lockstep with trim | 67 (66 to 71) | 0.48274 (0.48258 to 0.48288) | 91% |
| Async | 65 (63 to 68) | 0.48293 (0.48272 to 0.48318) | 99% |
| **s = 3, the default** | **67** (66 to 67) | 0.48310 (0.48303 to 0.48315) | 99% |

The default is 2.8 times as fast as plain lockstep (the goal is 2.5) and 2.5 times as fast as plain
SSP (the goal is 2). Its final loss is 0.06% above plain lockstep's (the limit is 0.25%, the aim 0.1%).
There is no warm-up. Of four learning rates, 0.07 was the best for all three.

```sh
sudo apt install python3-matplotlib
/usr/bin/python3 benchmarks/modes run/modes --parallel 7     # this table, and run/modes/headline.svg
```

That takes about 16 minutes on a 32-core AMD EPYC virtual machine. Up to seven runs, each with its own
cluster, shared that machine and its one disk, which may slow lockstep's commits most. Compute is
padded with sleep. The picture shows a point every 6 to 12 s.

`--suite` gives the figures below. The two tables have 3 seeds, and come from an earlier build with
rounds of 50 ms, two or three runs to an 8-core machine.

### Other lengths of spell

Seconds to the target (`--suite spells`). Every final loss is from 0.4826 to 0.4833.

| spells of | plain lockstep | plain SSP, s = 3 | the default |
|---|---|---|---|
| 0.4 s | 164 | 70 | 66 |
| 3 s | 195 | 122 | 68 |
| Permanent | 193 | 178 | 67 |

Plain SSP is enough if spells are shorter than the bound's three steps.

### Switching, and the length of rounds

A pass through all six switches at one rate (`--suite tour`, 3 seeds) ends at 0.4827. After the
first tenth its loss, taken every 2 s, never rises by more than 0.0001; plain lockstep's rises by 0.0003.

With rounds back to back, every 0.05 s, twice a clock (the default) and once a clock (`--suite rounds`,
7 seeds), the pass ends at 0.4830, 0.4829, 0.4831 and 0.4830, each under 0.1% above lockstep.

### Where old reads hurt

`--suite ages` and `--suite extremes`; the loss is against plain lockstep's.

| setting | seconds to target | final loss |
|---|---|---|
| s = 3, catch-up without trim | 67 | +0.03% |
| s = 3, prefetched reads | 66 | +0.04% |
| s = 3, cached reads | 69 | +0.11% |
| s = 10, cached reads | 68 | +0.07% |
| Async, cached reads | 67 | +0.08% |
| Async, 5% of workers 30 times slower | 68 | +0.05% |
| Async, half of them 30 times slower | 118, on half the compute | +0.01% |
| Async, 5% of workers stall for 50 s | | +0.07% |
| Async, steps of 5 ms, cached reads | | +0.14% |
| s = 3, **age-aware steps off** | Never | **+5%** |

- **Long pauses cost little loss.** A stalled worker's gradient is very old, but it sends few. In
  async nothing trims its step, though, so the pass ended 10 to 16 s late, waiting for it.
- **Caches cost a little.** A worker fetches again each row that it has pushed, so the hot rows
  stay fresh whatever the bound.
- **It hurts when every gradient is old**, as in a loop that reads many steps ahead. In a simulation
  of this job the final loss rose by 0.3% when all were 2 clocks old, by 0.8% at 4, and by 2% when
  half the pass ran at 32. If your loop is like that, run the first tenth in lockstep: at an age of
  4 that brought the cost down to 0.3%.

All of this is for one model, with Adagrad.
