# The figures of 0.1.0 on one machine, and what became of them

We tuned and judged 0.1.0 on loopback, where three logs share one disk and links cost nothing. That hid a collapse on full links, and
pointed us at the disk when the links were the limit. The manual now leads with separate machines. These figures stay as the baseline.

## What 0.2.0 made worse

Run in turn on 8-core machines:

| | 0.1.0 | 0.2.0 |
|---|---|---|
| `small`, steps a second | 4,890 to 6,250 | 4,240 to 4,810 |
| `tallowmere-small`, 200 workers | 75% | 45%, or 56% with `quorum=0` |
| `laggards`, spells of 3 s or more | 97 to 99% | 95 to 98% |
| A paused coordinator's added gap | 0.53 s | 0.65 and 1.13 s |

The quorum explains a third of the second row. Replicas also make 40 to 80% more sends. The likely cause, not confirmed, is the pulses
by which they vouch for each other: 20 sends a second from each, which 192 replicas on one machine feel. A pulse could be left out while
other bytes flow to that peer. The grace for full queues also applies on busy cores, which is the last row.

## As published with 0.1.0

Unless marked, figures are from a 32-core AMD EPYC (Zen 5) VM with one disk and nothing else to do. † marks an older,
slower one (Zen 3). Both share their hosts, so compare only runs made in turn. Every run was
[checked](../docs/promises.md) and its sums audited, with no violation.

### Against other parameter servers

```sh
paceline bench dense --shards 16                                            # three durable replicas
paceline bench dense --shards 16 --set replicas=1 --set durability=memory   # one copy, as the peers keep
python benchmarks/torch_rpc.py dense --servers 16 --ahead 1                 # read its header first
```

Float32 over loopback TCP, at s = 3 with fresh reads, counting only acknowledged steps. Three passes of 4 or 5 s a system,
in turn. Each ratio is to the best peer in the same pass. **Every target here is missed.**

| steps a second; CPU-seconds a GB | `dense` | `sparse` | `small` |
|---|---|---|---|
| ps-lite 15b8adf | 353, 224, 288; 2.1 | 256, 237, 247; 2.4 | 13,462, 16,914, 16,794; 10 |
| PyTorch 2.16 RPC | 347, 184, 310; 2.2 | 207, 167, 192; 3.4 | 891 in another sitting; 78 |
| Paceline, one copy | 404, 273, 354; 1.8 | 229, 209, 233; 2.9 | 8,123, 13,358, 12,160; 11 |
| ratio (target 1.3) | 1.14, 1.22, 1.14 | 0.89, 0.88, 0.94 | 0.60, 0.79, 0.72 |
| Paceline, three durable replicas | 316, 172, 278; 2.1 | 44, 38, 38; 5.7 | 3,578, 8,800, 8,576; 11 |
| ratio (target 1.0) | 0.90, 0.77, 0.90 | 0.17, 0.16, 0.16 | 0.27, 0.52, 0.51 |

CPU-seconds are medians, over all processes and their time in the kernel. Paceline had 16 shards for `dense`, 8 for
`sparse`, and 4 for `small`, or 2 if durable. The peers had 16 servers, or 4 for `small`, a tuned malloc, unpaced TCP as
Paceline has, and rows indexed directly. Both sides sorted keys beforehand and
[copied no push](../docs/cpp.md). Without those two, one run each with one copy gave 349, 221 and 14,057.

| Paceline, medians; ms | million rows a second | read p50, p99 | acknowledgement p50, p99 | read age | disk bytes a pushed byte |
|---|---|---|---|---|---|
| `dense`, one copy | | 29, 64 | 92, 151 | 2.7 | 0 |
| `dense`, durable | | 26, 63 | 155, 254 | 2.6 | 0.14 |
| `sparse`, one copy | 29 | 48, 93 | 160, 251 | 2.6 | 0 |
| `sparse`, durable | 4.8 | 42, 113 | 1,440, 1,569 | 2.1 | 1.2 |
| `small`, one copy | 24 | 2, 5 | 16, 26 | 2.4 | 0 |
| `small`, durable | 17 | 1, 3 | 28, 42 | 2.5 | 1.3 |

| durable, one run each; ms | `dense` | `sparse` | `small` |
|---|---|---|---|
| 6 s with a primary killed: read p50, p99 | 24, 193 | 37, 97 | 1, 3 |
| The same: acknowledgement p50, p99 | 143, 298 | 1,238, 1,967 | 25, 77 |
| A step that waits for its acknowledgement (`--set closed_loop=true`) | 106 | 570 | 17 |

Two things set these limits. A few workers' sparse steps overlap little, so their sum is nearly half their size, and
here all three of its copies go to one disk, which takes 2 to 3 GB/s. And small steps wait for commits: at s = 3 a
worker has four steps in flight, and etcd alone takes 3.5 ms of each round.

### Sending fewer bytes

```sh
paceline bench dense --shards 16 --set workers_per_host=8                   # lossless
paceline bench dense --shards 16 --set workers_per_host=8 --set bf16=true   # lossy
```

Two [host groups](host-groups.md) of eight reach three durable replicas over loopback TCP only. The passes are those
above. **The target, twice the best peer, is missed.**

| load | setting | steps a second | ratio | CPU-seconds a GB | read; acknowledgement: p50, p99 (ms) |
|---|---|---|---|---|---|
| `dense` | Host groups | 544, 408, 520 | 1.54, 1.82, 1.68 | 0.7 | 4, 12; 106, 185 |
| | And bf16, lossy | 601, 504, 500 | 1.70, 2.25, 1.62 | 0.7 | 10, 21; 95, 153 |
| `sparse` | Host groups | 45, 48, 40 | 0.17, 0.20, 0.16 | 5.1 | 33, 64; 1,447, 1,572 |
| | And bf16, lossy | 47, in one run | | | 49, 155; 1,131, 1,330 |

The one disk is the limit in all four. With `durability = "memory"`, still on three replicas, `dense` in host groups
did 966, 967 and 965 steps a second, or 2.7 times the peers' best pass.

[bf16](../docs/tables.md) is for networks that are the bottleneck. On loopback held to 10 Gbit/s with `tc`,
`bench dense --workers 4 --shards 2` did 13.1, 13.1 and 11.4 steps a second without it, and 22.9, 22.7 and 23.4 with it.

| held-out log loss in lockstep | seed 1 | seed 2 | seed 3 |
|---|---|---|---|
| `paceline train --synthetic 4000000 --workers 8 --no-trim --seed N` | 0.4831 | 0.4832 | 0.4831 |
| with `--bf16` | 0.4833 | 0.4830 | 0.4831 |

### One shard of a large job

`paceline bench customer-shard`: 800 workers push 625 KB to three durable replicas, with Adagrad, and read as much.
The target is 1.5 GB/s for ten minutes, a p99 acknowledgement under 500 ms, and at most 4 cores and 3 GB on the primary.

| `step_seconds`, `seconds` | GB/s pushed | million rows a second | read p50, p99 (ms) | acknowledgement p50, p99 (ms) | primary |
|---|---|---|---|---|---|
| **0.33, 600**† | 1.50 | 21 | 1.7, 8.3 | 142, 263 | 2.9 cores, 1.1 GB |
| 0.333, 6, with the primary killed | 1.49 | 21 | 1, 9 | 170, 400 | |
| 0.15, 10, twice | 3.23, 3.22 | 45 | 2, 25 | 149, 232 | 5.1 cores, 1.3 GB |
| 0.11, 10: 4.5 GB/s offered | 3.70 | 51 | 7, 66 | 276, 464 | 6.4 cores, 2.3 GB |

In the ten minutes, all processes together took 7.3 CPU-seconds a GB, the read age was 1.5, and 0.43 bytes reached the
disk for each byte pushed. [Storage](../docs/storage.md) has the disk budget.

### Other shapes

`benchmarks/wide`: 8 workers with Adagrad on durable replicas, one run each, with no death.

| load | result |
|---|---|
| 24,000 rows a step, in 1 table and in 240 | 620 and 900 ns of CPU a row, over all processes |
| Widths 1, 3, 16, 64 and 129 | 300, 390, 600, 1,540 and 3,070 ns of CPU a row |
| Every key new, 1.5 million a second | The longest gap between acknowledgements was 0.10 s |

[Scale](figures-up-to-0.9.0.md) has the rebuild of a 4 GB shard, and [Tables](../docs/tables.md) the
cost of ten times the data.

### Goodput with laggards

```sh
benchmarks/goodput run/goodput --seeds 1 --set seconds=20 --set warmup=5
benchmarks/goodput run/goodput --seeds 1 --set seconds=15 --set warmup=4 --suite rivals
```

800 workers take steps of 333 ms and 256 KB, on 8 shards of three durable replicas. At any moment 5% of them run three
times slower. Goodput is saved examples over what those spells allow if nobody waits and reads and pushes are free. In
brackets is the mean read age, in clocks. Each cell is one run, with no death or failover. Heavy-tailed spells, up to 20
times slower, and those of racks last 3 s.

| spells of | 0.4 s | 3 s | 30 s | permanent | heavy-tailed | racks of 40 | target |
|---|---|---|---|---|---|---|---|
| s = 3, catch-up alone | 99.1% (2.5) | 98.8% (3.0) | 98.5% (2.9) | 99.5% (1.6) | 62.9% (2.6) | 97.8% (2.6) | 95% |
| s = 1, trim | 97.5% (1.0) | 99.0% (1.0) | 99.0% (1.0) | 98.7% (1.0) | 89.0% (0.9) | 98.2% (1.0) | 95% |
| Lockstep, trim | **72.9%** | **74.8%** | 75.2% | 75.5% | 54.1% | 76.5% | 75% |
| Plain SSP, s = 3† | 91.6% (2.9) | 50.5% (3.0) | 34.6% (2.9) | 34.4% (2.9) | 41.6% (3.0) | 56.2% (2.8) | |
| Plain lockstep† | 36.7% | 30.0% | 30.0% | 29.9% | 13.7% | 32.1% | |
| Async† | 99.1% (2.6) | 99.0% (3.5) | 99.1% (3.1) | 99.2% (2.5) | 99.1% (5.7) | 98.9% (3.1) | |

- **Lockstep is at its target's edge.** Each clock waits about 100 ms for its commit, while 24 replicas sync to one disk,
  whose speed drifts. Another sitting gave 77.1, 76.5 and 78.6% in the first three columns, and the older VM 73.6% in the second.
- **Heavy tails need async.** A worker 20 times slower outlasts a small bound, even with trim.

### What a fault costs

```sh
paceline bench failover --set fault.kind=pause --set fault.victim=coordinator
```

200 workers, 8 shards of three durable replicas, 1 MB steps of 333 ms at s = 3. Each figure is the worst of ten
faults in one run†. Without a fault, the longest gap between acknowledgements in a typical second is 0.19 s.

| `fault.victim` | `fault.kind` | added to that gap | target |
|---|---|---|---|
| `primary` | `kill` | 0.15 s | 0.3 s |
| `coordinator` | `kill` | 0.28 s | 0.3 s |
| `primary` | `pause`; `isolate`\*; `cut-workers`\* | 0.46; 0.70; 0.90 s | 1 s |
| `coordinator` | `pause`; `isolate`\*; `cut-workers`\* | 0.51; 0.67; 0.84 s | 1 s |
| `etcd-leader` | `pause`; `kill`\* | 0.70; 0.54 s | 1 s |
| `backup` | `kill`; `pause`\* | 0.02; 0.06 s | nothing |

\* From an earlier build with rounds of 50 ms, on the newer VM while it was busy. The noise was up to 0.15 s.

With `--set fault.victim=worker --set workers=201 --set fault.index=200`, a paused worker cost the whole fleet at most
0.03 s of work at s = 3 (target 0.2 s), and 0.52 s in lockstep (target 0.7 s).

These figures need a machine that keeps up. With a second such cluster on the same disk, a paused primary
added 1.8 s, a killed backup 0.8 s, and a paused worker cost 1.8 s in lockstep.

**Busy cores alone cause no failover and no death.** The same load without its faults ran for ten minutes on
[the fleet](figures-up-to-0.9.0.md), with a spinning process at equal priority on every core of every machine, and had none.
A real overload, 800 workers on 4 cores, declared nobody dead, but replaced a primary in one run of three.
