# When to seal a round

## The problem

Every round is summed, sent, logged and applied on every replica, and hot rows are in all of them. Long rounds share
that work, but delay acknowledgements and the gate. The first rule sealed after 50 ms, or at once if anybody waited.
`customer-shard` then wrote 440 MB/s on each replica, which is 38 TB a day. Among hundreds of workers somebody is nearly
always at the gate, so the rule came close to back-to-back rounds, most of which could not move the horizon.

## The options

- **Back to back:** `max_round_delay = 0`.
- **50 ms or any waiter:** the first rule, as in commit `8dbade3`.
- **n a clock:** a ready step waits for the fleet's median step over n. The gate forces a round only if the ready steps
  would move a horizon that somebody has reached, which happens at most once a clock. It does so before that worker
  blocks. A wait for a ticket or for the window still seals at once, as does a fleet's worth of steps
  [that moves the minimum](overlapping-rounds.md).

Goodput in percent from `paceline bench laggards --set workers=400 --set shards=4 --set seconds=15`. Each column is one
run of each option on one 8-core EPYC virtual machine, which is twice the load a core of the full benchmark. The
machines of the two 30 s columns were slower, and near their limit.

| | s = 3: 0.4 s | 3 s | 30 s | s = 1, trim: 0.4 s | 3 s | 30 s | permanent |
|---|---|---|---|---|---|---|---|
| Back to back | 96.0 | 90.7 | not run | 93.1 | 93.6 | 89.1 | 92.9 |
| 50 ms or any waiter | 95.9 | 94.7 | 87.7 | 94.2 | 94.0 | 89.7 | 94.2 |
| 4 a clock | 96.4 | 96.0 | 84.5 | 95.4 | 95.8 | 88.7 | 94.4 |
| **2 a clock** | 96.8 | 97.1 | 87.0 | 96.8 | 96.9 | 95.5 | 96.9 |
| 1 a clock | 97.6 | 91.8 | 82.4 | 98.5 | 98.7 | 87.4 | 86.4 |

The rest of the first column's runs, and the median of six of `customer-shard --set workers=200` on the same machines.
Its 50 ms row, like that of the next table, already has the new rule for the gate.

| | read age | acknowledgement, p50 | MB/s on 12 replicas | `customer-shard`: MB/s a replica |
|---|---|---|---|---|
| Back to back | 2.8 | 60 ms | 447 | 240 |
| 50 ms | 2.6 | 85 ms | 382 | 198 |
| 4 a clock | 2.5 | 102 ms | 347 | not run |
| **2 a clock** | 2.3 | 160 ms | 300 | 134 |
| 1 a clock | 2.2 | 253 ms | 249 | 97 |

The headline training job, as in `benchmarks/modes --suite rounds`: means of 7 seeds, two runs to a machine.

| | final loss | seconds to target | goodput | read age |
|---|---|---|---|---|
| Back to back | 0.4830 (0.4828 to 0.4833) | 68 | 96.4% | 1.7 |
| 50 ms | 0.4829 (0.4826 to 0.4835) | 66 | 97.4% | 1.6 |
| **2 a clock** | 0.4831 (0.4827 to 0.4837) | 68 | 97.4% | 1.5 |
| 1 a clock | 0.4830 (0.4829 to 0.4831) | 68 | 95.7% | 1.5 |

## The choice

Two a clock. The loss cannot tell the options apart. One a clock writes least and has the best runs, but also falls to
86%. In those runs reads took ten times as long, so we think that the gate released the fleet in bursts, which made the
next commit late in turn. Half a step leaves the other half for the commit.

We expected long rounds to cost goodput and to make reads older. They gain goodput, since reads no longer queue behind
so many applies, and the age against the minimum fell a little. That age counts whole clocks behind the slowest worker,
so it does not show that values are up to half a step older; the loss is the test of that.

We also planned a delay that grows with the bound. But s = 1 does best at the same half step as s = 3, because the gate's
own rule covers the difference, so there is one number.

Disk bytes fell less than the number of rounds, since a longer round holds more distinct rows. A job that must spare its
disks further can set `rounds_per_clock = 1`, or `durability = "memory"`.

## Fresh, cached and prefetched reads

The same 400 workers for 12 s, one machine a column.

| | s = 3: 0.4 s | 3 s | 30 s | permanent | s = 1, trim: 0.4 s | 3 s | 30 s | permanent |
|---|---|---|---|---|---|---|---|---|
| **Fresh** | 98.8 | 96.0 | 98.5 | 97.6 | 97.3 | 94.5 | 98.6 | 96.8 |
| Cached | 98.0 | 91.1 | 98.8 | 90.9 | 96.3 | 86.9 | 96.6 | 89.3 |
| Prefetched | 97.3 | 83.7 | 94.8 | 82.9 | 95.5 | 88.9 | 98.5 | 71.4 |

A fresh read costs 1 to 8 ms of a 333 ms step here, so there is little to hide. Keeping the cache took the workers up to
60% more CPU, which the slower machines did not have. Fresh reads stay the default; [the row cache](row-cache.md) has the
case in which prefetching wins.
