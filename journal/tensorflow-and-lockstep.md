# Against TensorFlow's server, and against lockstep

## The problem

We wrote the race's rival ourselves, so a lead over it could be a lead over slow code. And the goal that a default run ends within 0.25% of lockstep
with no laggards had not been measured for today's defaults.

## What TensorFlow's server was given

The entry `tfra` uses TensorFlow 2.16.2 and Recommenders Addons (TFRA) 0.8.1, with four servers.

| option | verdict |
|---|---|
| As its manual has it: models in TensorFlow, and one step of Adam for each push | Not built. It would time other kernels. And in [the rival's search](fair-race.md), no try without sums and reading ahead reached DCN's target, so we expected a win that says nothing |
| TFRA's own optimizer | Not built. It carries the rows' accumulators to the worker and back, and without `bp_v2` workers overwrite each other |
| **The training of `rpc`, on TensorFlow's runtime** | Chosen |

So TFRA's hash tables hold the rows, TensorFlow's ops run Adagrad beside them, a `ConditionalAccumulator` sums the tower's gradients, and gRPC carries everything in 16 bits.
The workers compute in PyTorch, as in every entry. The tower's step is that of `rpc`, with its clip, its raw share and its move ahead. All rows exist, and the graphs are compiled, before the clock starts.
That is more than TFRA's users get without writing it. With three workers and 307,200 examples it ended at 0.5461 and 0.5464, and `rpc` at 0.5458.

## The tries

Rows are under Adagrad and the tower under Adam, which both systems have. Paceline gives up `KLShampoo` and whitened rows, which are its best.
`tfra` inherits the twenty tries of `rpc`, and Paceline its own seven. Each side had two more on DCN, on seed 101, with 24 workers on four busy cores. So they were judged by examples, not by seconds.

| system | batch | rate | warm-up | beta1 | raw share | share of the pass to the target | final loss |
|---|---|---|---|---|---|---|---|
| `tfra` | 512 | 0.003 | 0.08 | 0.96 | 0.04 | 0.99 | 0.4941 |
| | **400** | 0.0025 | 0.05 | 0.96 | 0.04 | 0.87 | 0.4926 |
| Paceline | 512 | 0.003 | 0.05 | 0.93 | 0.05 | 0.98 | 0.4942 |
| | **400** | 0.0025 | 0.05 | 0.93 | 0.05 | 0.89 | 0.4929 |

The shares are of the pass's time. An earlier run of the first try lost its result to a full disk, unseen. The DLRM had no new tries, and ran with `settings.toml`:
batches of 512 for `tfra`, and 800 for us. Nobody's number of servers or threads was tuned.

```sh
python benchmarks/race run tfra:batch=400:rate=0.0025:warm_up=0.05 --models dcn --seeds 431 432 433
python benchmarks/race run paceline:batch=400:rate=0.0025:beta1=0.93:raw=0.05 --models dcn --seeds 431 432 433
```

## The race: we lost

At 833713c9, with 24 workers on one quiet machine of 32 EPYC cores. The two took turns, `tfra` first. Each pair is Paceline's figure, then that of `tfra`.

| model, seed | seconds to the target | speed-up | the pass, s | final loss | bursts |
|---|---|---|---|---|---|
| DCN, 431 | 60.4, 50.1 | 0.83 | 69.4, 59.1 | 0.49242, 0.49258 | 20, 21 |
| 432 | 61.5, 52.5 | 0.85 | 67.2, 58.7 | 0.49353, 0.49277 | 24, 39 |
| 433 | 55.2, 51.3 | 0.93 | 66.3, 59.1 | 0.49222, 0.49244 | 24, 19 |
| DLRM, 431 | Never, never | | 57.4, 55.0 | 0.49835, 0.49554 | 5, 17 |
| 432 | 55.8, 51.5 | 0.92 | 56.6, 54.6 | 0.48885, 0.48818 | 5, 23 |

The machine's time ran out before the DLRM's third seed, and before `rpc` with the same settings. So we know that a real server beats us at this size, but **not whether it beats `rpc`**.
If it does at 400 workers, our lead there is smaller than the one that we report.

On DCN both need the same share of the pass, 0.83 to 0.92, so the gap is pace: 142 to 148 thousand examples a second against 166 or 167.
A typical read takes 20 to 22 ms on either side, and both wait to read for 22 to 24% of the time. Our forward and backward pass takes 32 to 38 ms of CPU, and theirs 30 or 31.
Ours includes the adapter's lookups in 26 tables, where theirs has one joined table. We keep 71% of the cores busy, and they 85 to 88%.
Paceline launches in 7 or 8 s and `tfra` in 14 to 17, which is not timed. It also writes three replicas to disk, and `tfra` none.

## The final loss against lockstep

Default settings with 24 workers, laggards, `KLShampoo` and whitened rows, on the quiet machine. Lockstep's result depends on a clock's examples and not on who computes them,
so its runs had fewer workers with larger batches and the same clocks: 4 x 6,144 on the DLRM, and 8 x 4,800 on DCN. We did not repeat one with 24.

| model, seed | the default | lockstep | over lockstep, % |
|---|---|---|---|
| DCN, 421 | 0.48820 | 0.48864 | -0.09 |
| 422 | 0.48790 | 0.49283 | -1.00 |
| 423 | 0.48852 | 0.48848 | +0.01 |
| DLRM, 431 | 0.48854 | 0.48751 | +0.21 |
| 432 | 0.48768 | 0.48950 | -0.37 |
| 433 | 0.48602 | 0.48888 | -0.59 |

DCN's mean is -0.36%, with a 95% interval of ±1.38. It comes from one lockstep run, which passed the target as early as another and so probably ended in a spike.
DCN's default runs were at 95fbf70f, and its lockstep runs at 833713c9.

The DLRM's mean is -0.25%, with a 95% interval of ±1.02. Its default runs were at 833713c9, and reached the target in 53.7, 52.4 and 46.8 s. Its lockstep runs were at d12b8909.
So no seed is over the goal, but three seeds cannot prove it. On loopback the defaults round nothing: [the gate](../docs/performance.md#what-the-defaults-cost-in-loss) covers that.
