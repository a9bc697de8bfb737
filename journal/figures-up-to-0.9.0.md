# Figures of releases 0.2.0 to 0.9.0

The manual has only the present release's figures. These stood in it until 0.10.0, and are kept as they were written, with their
commands and machines. "Today" is 99cd863c. Where a section names no release, it was measured when its feature was made.

## Time to a loss, against other systems

`benchmarks/race` trains a real PyTorch model in one pass over a click log, with each system in turn. At any moment 5% of the
workers take three times as long to compute. Paceline runs in its default mode with three durable replicas. The peers keep one copy in memory.

```sh
pip install '.[torch]'    # torchrec and fbgemm-gpu-cpu too, for that entry
python benchmarks/race run paceline rpc rpc:optimizer=adam lockstep:laggards=0 \
    --optimizers klshampoo --models dlrm dcn din masknet --seeds 1 2 3 4 5
```

For separate hosts, run that on each of them with `--servers`, `--trainers`, `--me` and `--port`. Paceline then has TLS, and any host but the
`--referee` may be lost during its race. `--out FILE` keeps the results. `report FILE --details` prints each fleet's pace, where a step's time
went and what each fault cost, and `plot FILE` draws loss against time. `benchmarks/race/imitation.py` finds settings in one process.

### Method

| | |
|---|---|
| Models | A DLRM, DCN-v2, DIN, which attends over a history, and MaskNet, which was kept out of Paceline's design. Each has a dense tower and millions of rows of width 16 |
| Logs | 9.8 million seeded examples in Criteo's shape, labelled by a different planted teacher for each model. DCN's drifts |
| Training | Each worker has one core. Rows use Adagrad or `WhitenedAdagrad`, and the tower Adam, `Shampoo` or `KLShampoo`. The rival may choose among the same |
| Settings | Each side has its own batch and rates, from a [search](fair-race.md) on another seed. They are in `settings.toml` |
| The rival | `rpc`, an asynchronous parameter server on PyTorch RPC. It sums pushes before each update, reads one move ahead, clips, and sends values in 16 bits |
| Other peers | `torchrec` and `ddp`, on gloo, and `hogwild`, in shared memory. They have no figures here |
| The target | A fixed held-out loss for each model, 0.5% above the rival's best in the search, passed for good |
| Figures | A speed-up is the rival's time to the target over Paceline's: the median and range of paired seeds. A rival that never gets there is credited with the end of its pass. Paceline is not |

### With 400 workers

These runs are of version 0.8 with `bits="auto"`. It gave previews to steps that clip, which today's version does not.
With previews, Paceline first reaches DCN's target 3.5 to 4.4 times as soon as the rival does. **But its loss then has
bursts at this size.** They last a few clocks, and leave no lasting harm unless training stops in one. One of these three passes did, at a loss of 0.636 a second after 0.475.
Without previews there were none on DCN, and Paceline passed the target for good 2.5 to 3.6 times as soon as the rival. So they are off by default.
Those runs had bound 3: the default, mode `auto` without previews, has not been raced on DCN.

The fleet had 50 trainers of 8 cores and 16 servers of 6, at least 2 ms apart. Their network is a tunnel that runs on the same cores. Add
`--all workers=400 examples=61440000` for this race, which is 300 clocks with batches of 512. The entry with previews is `paceline:preview=1:early=1`. Paceline is at 4e0994ce, or at 042d3d23 for three of the four runs without previews, which also had bound 3 and no early rows.

| DCN | seed | thousand examples/s | first at the target, s | there for good, s | final loss |
|---|---|---|---|---|---|
| With previews | 1 | 1,581 | 16.4 | 29.5 | 0.4740 |
| | 2 | 1,723 | 15.1 | 21.0 | 0.4746 |
| | 3 | 1,745 | 12.1 | **Missed** | **0.6358** |
| Without previews | 1 | 979 | 23.2 | 23.2 | 0.4735 |
| | 2 | 1,135 | 18.0 | 18.0 | 0.4737 |
| | 3 | 1,171 | 17.2 | 17.2 | 0.4740 |
| Lockstep without laggards, at twice the tower's rate | 2 | 783 | 28.2 | 28.2 | 0.4741 |
| Paceline 0.7.0, with Shampoo and Adagrad, untuned | 1 | 1,026 | 33.9 | 33.9 | 0.4782 |
| The rival | 1 | 564 | 57.6 | 57.6 | 0.4775 |
| | 2 | 497 | 56.3 | 56.3 | Stopped at 100 s |
| | 3 | 481 | 53.4 | 61.3 | Stopped at 85 s |

| DLRM, seed 1 | thousand examples/s | at the target for good, s | final loss |
|---|---|---|---|
| With previews | 1,516 | 15.7 | 0.4695 |
| Without previews | 1,226 | 16.2 | 0.4706 |
| The rival | 557 | 110.3, at the end of its pass | 0.4894 |

The loss is probed every 10 to 20 clocks, so "for good" can miss a burst. The machines drift too: two runs in a row of one build took 938 and 1,844 thousand examples a second.
Each side had eight tries at its settings on DCN, but only three on the DLRM, and Paceline's were changed once more on the fleet. [The journal](race-at-size.md) has every run.

A clock of Paceline's takes about 110 ms: 45 of compute, 45 to read rows and the preview, and 20 for the quorum. Cores are under half busy, and
a server moves 70 MB/s each way. The rival's takes 360 to 410 ms. Its servers are Python processes that each answer every step, so one in C++ could be quicker.

#### 800 workers through faults

The same machines ran 800 workers with batches of 256 on 64 x 3 replicas, in one pass over 41 million examples. The job went through all six switches of mode, and a server with four
primaries lost its power for good. Commits stopped for 1.0 s, no step was dropped, and every example was trained once. The pass took 52 s, passed the target for good at 32 s and ended at 0.4808.
Two workers shared each core, so this does not show what a larger fleet buys.

### With 24 workers

Today's version is about even with the rival on one machine of 32 cores, over loopback. This is DCN with `KLShampoo` and seed 11, three runs of each version in turn.
The `paceline` entry sets `bits="auto"` and `clip_norm="auto"`, which are not the adapter's defaults. `paceline:bits=32:clip=0` has those.

| | thousand examples/s | seconds to the target | final loss |
|---|---|---|---|
| Paceline at 99cd863c | 154, 157, 157 | 43.4, 43.3, 43.7 | 0.4882, 0.4884, 0.4883 |
| The rival beside it | 169, 177, 183 | 42.7, 43.2, 39.1 | 0.4897, 0.4890, 0.4905 |
| Paceline 0.9.0 | 151, 152, 152 | 45.7, 44.6, 44.9 | 0.4886, 0.4884, 0.4885 |
| The rival beside it | 160, 167, 178 | 44.7, 43.5, 41.5 | 0.4895, 0.4894, 0.4891 |

The machine drifted by more than the two versions differ.

From here on, the figures are of version 0.3. Neither side had `KLShampoo` or whitened rows then, and the rival sent 32 bits.
Three servers and three trainers, AMD EPYC VMs of 8 cores, 2 to 3 ms apart. Their network is a tunnel that runs on the same cores. Five seeds at e84b765.
"At 1%" is for a target that much higher. A loss is the mean final loss over that of lockstep without laggards, with its 95% interval.

| model, Paceline's tower | the rival's tower | speed-up | at 1% | at 2% | thousand examples/s: Paceline, rival | loss: Paceline | loss: rival |
|---|---|---|---|---|---|---|---|
| DCN, Shampoo | Adam | **1.59** (1.39 to 3.06) | 1.54 | 1.59 | 134, 94 | +0.12% ± 0.09 | +0.70% ± 0.09 |
| | Shampoo | **0.96** (0.89 to 1.57) | 0.96 | 1.07 | 134, 138 | | +0.41% ± 0.24 |
| MaskNet, Shampoo | Adam | **1.16** (1.05 to 1.23) | 1.14 | 1.17 | 115, 101 | +0.15% ± 0.20 | +0.14% ± 0.21 |
| | Shampoo | **1.13** (0.99 to 1.58) | 1.07 | 1.01 | 115, 97 | | -0.14% ± 0.14 |
| DIN, Adam | Adam | **1.09** (0.87 to 1.96) | 0.97 | 0.90 | 124, 119 | +0.09% ± 0.21 | +0.25% ± 0.47 |
| | Shampoo | **1.00** (0.88 to 1.05) | 0.96 | 0.92 | 124, 119 | | +0.06% ± 0.13 |
| DLRM, Shampoo | Adam | **Missed** | 0.88 | 0.92 | 109, 90 | -0.71% ± 1.35 | -1.22% ± 0.75 |
| | Shampoo | **Missed** | 0.94 | 1.01 | 109, 95 | | -1.17% ± 1.47 |

Against a rival with the same optimizers to choose from, the race is about even. Paceline with laggards ends at lockstep's loss, in about half the time of lockstep without any.

On the DLRM, Paceline reached the target in two seeds of five and each rival in four. Lockstep with Paceline's settings reached it in none of four.
After the first quarter of a run, Paceline's loss rose by 19% once on DIN, and by at most 2.6% on the other models. Lockstep's largest rise was 1.2%.

### What previews gain and cost

Short runs of the default mode, without and with previews, on the same kind of machines. One pair of runs each.

| | thousand examples/s | final loss |
|---|---|---|
| Batches of 512, 120 clocks | 57 to 98 | 0.5327 to 0.5326 |
| Batches of 1,024, 60 clocks | 95 to 120 | 0.5399 to 0.5397 |
| Steps of 30 MB, 20 clocks | 40 to 54 | 0.5462 to 0.5586 |
| 96 workers on 12 hosts, DCN, 120 clocks | 233 to 321. The rival took 183 | 0.5168 to 0.5243 |

### Other fleets and modes

The final loss over lockstep's, with Adam and without previews. Three seeds at 47b7c91.

| | loss | |
|---|---|---|
| 128 workers on 13 hosts, 5 servers, DLRM, 26 million examples | -0.09% ± 3.75 | |
| 4 workers on one machine: DCN; DIN | +0.10% ± 0.29; +0.59% ± 1.47 | |
| 1 worker: DCN; DIN | Equal to five digits | |
| `tour`, through all six switches: DCN; DIN | +0.55% ± 0.12; +0.43% ± 1.27 | No rise over 2.2% |
| `async`: DCN; DIN | +3.0% ± 1.6; +4.4% ± 3.3 | |

## Performance

The race has the time to a loss on real models. This page has throughput, goodput and the cost of faults, from loads whose
compute is sleep. The machines are AMD EPYC VMs that share their hosts, so compare only runs made in turn. Every run was
checked and its sums audited, with no violation. The first and last sections were measured with version 0.8, and the others with 0.2 unless they say otherwise.

### The scale models

```sh
paceline bench miniature --set mode=auto --set warmup=10 --seconds 24   # likewise scale-model
paceline bench quick --set mode=auto --set warmup=4 --seconds 8
```

These three loads imitate a large fleet on one machine, with hosts whose links are capped. They use previews, and new keys at every step. Version 0.7 ran the same
loads with exact steps and its default bound of 3. Version 0.8 ran with `bits=auto` unless the row says otherwise, and rounded its previews in either case. Each ran three times, in turn, with one seed, on a quiet machine of 32 cores.
The first three rows need few cores, and ran at the same time.

| goodput, % | 0.7 | 0.8 | our goal |
|---|---|---|---|
| `miniature` | 9.4, 4.4, 10.9 | **33.5, 34.7, 36.3** | 45 |
| with `--set bits=32` | 11.1, 1.8, 9.9 | **12.2, 16.4, 16.6** | 22 |
| `scale-model --set bits=32` | 76.5, 75.5, 77.8 | **82.4, 85.0, 83.8** | 92 |
| `quick` | 27.9, 27.3, 23.7 | **47.0, 46.7, 47.0** | 60 |
| with `--set hosts.mbit=25000` | 55.4, 54.3, 53.4 | **63.6, 63.5, 63.4** | 75 |

Every row misses its goal. The first run of 0.8 in the second row had seven failovers with no fault, and three of 0.7's six runs of `miniature` had some.
Previews and rounding are off by default outside these scenarios, and version 0.8's previews held fewer hot rows than today's. [The journal](scale-models.md) has every run.

### Over limited links

```sh
paceline bench sparse --workers 64 --set key_sets=0 --set table.hashed_keys=false --job job.toml --parts 8 --part N
```

Six server machines and 64 workers on eight more, each a 4-core AMD EPYC VM with a link of 1 Gbit/s, under BBR. Paceline keeps three durable replicas at s = 3,
with fresh reads, real gradients and new keys at every step. Keys are row numbers, as ps-lite's are. ps-lite 15b8adf keeps one copy and is pipelined. It has no
host summing and no 16-bit mode. Three runs each, in turn, of 6 to 40 s. Windows that short undercount ps-lite's large steps, so each ratio is to its best rate in any sitting.

| load | setting | steps a second | ps-lite in turn | its best | ratio | p99 acknowledgement |
|---|---|---|---|---|---|---|
| `dense` | Default | 87, 89, 100 | 11.7, 11.2, 10.0 | 18.6 | **4.7 to 5.4** | 2.4 to 3.0 s |
| | Host groups off | 16.5, 11.8, 16.2 | | | 0.63 to 0.89 | 7 to 16 s |
| `sparse` | Default | 12.0, 12.4, 12.6 | 12.6, 13.1, 13.5 | 17.7 | **0.68 to 0.71** | 17 to 20 s |
| | `bf16`, lossy | 23.6, 23.5, 25.2 | | | 1.3 to 1.4 | 8 to 10 s |
| | Host groups off | 8.6, 8.2, 8.2 | | | 0.46 to 0.48 | 31 to 34 s |
| `small` | Default | 2,000, 2,120, 2,140 | 4,190, 4,250, 4,200 | 4,608 | **0.43 to 0.46** | 110 to 124 ms |

Host groups make the dense lead. Sparse steps overlap less, so the servers' links are the limit, and the deltas to the backups are over half of their bytes.
In one run with host groups off, a healthy worker was declared dead and rejoined.

| one run each | Paceline | ps-lite in turn |
|---|---|---|
| Uncapped links: `dense`; `sparse`; `small` | 271; 35; 3,570 | 43; 40; 6,080 |
| 16 workers: `dense`; `sparse` | 23; 8.7 | 17; 16 |
| `sparse` with uniform keys | 7.5 | Not run |

On these links a 1 KB step (`paceline bench latency`) is acknowledged after 12.3, 12.8 and 11.7 ms at the median, and 120 to 170 ms at p99. Version 0.1 took 21.4, 20.4 and 21.0 ms.
Scale has longer runs, slower links and faults.

### What a fault costs

```sh
paceline bench failover --set seconds=31 --set fault.repeat=6 --set fault.kind=pause --set fault.victim=coordinator
```

200 workers, 8 shards of three durable replicas, 1 MB steps of 333 ms at s = 3, on one virtual machine of 8 cores, about 5 of them busy.
Each figure is the worst of six faults in one run. Without a fault, the longest gap between acknowledgements in a typical second is 0.2 s.

| `fault.victim` | `fault.kind` | added to that gap | the fleet's lost work |
|---|---|---|---|
| `primary` | `kill`; `pause` | 0.11; 1.00 s | 0; 0.69 s |
| `coordinator` | `kill`; `pause` | 0.31; 1.13 s | 0; 0.60 s |
| `etcd-leader` | `kill`; `pause` | 0.46; 0.60 s | 0.02; 0.15 s |
| `backup` | `kill`; `pause` | 0.12; 0.06 s | 0.02; 0.25 s |

A paused replica is found 0.3 s later while round trips between replicas are 8 ms or more, as on full links or busy cores.

### One machine

`paceline bench SCENARIO --seconds 6`, three runs each on an 8-core virtual machine, with three durable replicas on one disk.

| scenario | steps a second | acknowledgement, p50 |
|---|---|---|
| `dense` | 275, 301, 301 | 164 ms |
| `sparse` | 16, 21, 18 | 1,750 ms |
| `small` | 3,440, 3,740, 3,160 | 52 ms |
| `latency` | 1,030, 1,100, 970 | 7.0 ms |

On 32 cores, with `--set warmup=2` and the versions in turn, 0.8 is 8% slower than 0.7 on `dense`, for a reason that we do not know.

| steps a second | 0.7 | 0.8 |
|---|---|---|
| `dense` | 435, 392, 404 | 336, 371, 372 |
| `sparse` | 43, 43, 43 | 43, 43, 40 |
| `small` | 6,750, 6,770, 6,680 | 6,060, 6,940, 6,590 |

`benchmarks/torch_rpc.py` runs the first three loads on PyTorch RPC, and `benchmarks/wide` tries other shapes of table.

### One shard of a large job

`paceline bench customer-shard` is one shard of a 600-million-parameter job: 800 workers push 625 KB to three durable replicas, with
Adagrad, and read as much. With `--workers 400 --seconds 15`, which is half that load, in three runs on 8 cores, each replica writes 111, 114 and
110 MB/s. Goodput is 98%, 94% and 98%, and the median acknowledgement takes 230 ms.

### Goodput with laggards

At any moment 5% of the workers run three times slower. Goodput is saved examples over what those spells allow if nobody waits and reads and
pushes are free. `paceline bench laggards --workers 400 --set shards=4 --set mode=3 --set slow.seconds=S --seconds 12`, three seeds on 8 cores.
Its tables are additive, so no quorum is waited for. `benchmarks/goodput` runs other modes and kinds of spell. A worker 20 times slower
outlasts a small bound, so heavy tails need async.

| slow spells | 0.4 s | 3 s | 30 s | permanent |
|---|---|---|---|---|
| goodput, % | 98.5, 98.4, 98.6 | 95.3, 96.3, 97.1 | 96.1, 96.7, 96.5 | 95.3, 98.5, 97.9 |

### Many shards on busy cores

`paceline bench tallowmere-small --set previews=true --set warmup=4 --seconds 8` runs 192 replicas and 800 worker processes on 32 cores. Goodput is 80.7%, 81.6% and 81.5%,
short of our goal of 85%. Version 0.7, run in turn, had 73.0%, 70.3% and 72.7%. Plain reads were last timed with version 0.3: 68% and 62%, and 51% without host groups.

## Scale

The design load is 800 workers, each pushing 40 MB three times a second, to a model of 600 million parameters on
64 shards of three replicas. That is 96 GB/s, which no test rig has carried, so the sizing is a projection.

Unless marked, machines are AMD EPYC VMs of 4 cores and 16 GB. Their network is a tunnel with packets of 60 KB that runs on their own cores, at 300 to 450 MB/s.
Runs are durable, at s = 3, and in parts, one a worker machine. Each part was checked, with no violation. Each figure is from one run, with version 0.3 or earlier.

### The whole model

The tables and steps of `paceline bench tallowmere-model`: 602 million parameters under Adagrad, and 40 MB steps with uniform keys. 400 workers on 25 machines
compute for 0.33 s a step, 5% of them three times slower. 21 machines hold 64 x 3 replicas, and three the coordinators and etcd. The measured 150 s hold a switch
to s = 1, and a power cut to a machine with nine replicas, which came back 12 s later.

| | |
|---|---|
| Saved | 48 steps a second, or 2.0 GB/s. The links are the limit, and a clock takes 8.3 s |
| Acknowledgements | p50 7.7 s, p99 19 s |
| Longest gap between them | 17 s, once, before any fault. From the switch on, 9 s at most |
| From the power cut to three new primaries | 1.5 s at most |
| False failovers, deaths, rebuilds | None |
| Largest worker process, a host group's aggregator with its shared memory | 3.5 GB |

### Full links

`paceline bench full-links`: 40 MB dense steps, flat out, to six shards on six machines, from workers on eight more. Every link is capped. None of these runs had a failover, a death or a rebuild.

| link | workers | TCP | seconds | steps a second | a server's link in, share of its cap |
|---|---|---|---|---|---|
| 1 Gbit/s | 16 | cubic | 300 | 23 | 77% |
| | 64 | BBR | 300 | 92 | 78% |
| | 200 | BBR | 300 | 289 | 78% |
| | 200, with host groups off | cubic | 300 | 14 | 75% |
| 100 Mbit/s | 64 | BBR | 120 | 8.7 | |
| | 200 | BBR | 120 | 27 | 80% |
| | 200 | cubic | 300 | 23 | 80% |

### Faults on full links

The same load with 64 workers at 1 Gbit/s, under cubic. The four faults came 15 s apart, and killed nodes stayed down. The job saved 71 steps a second over the whole run.

| fault | a successor after | longest gap between acknowledgements in the next 5 s |
|---|---|---|
| Primary killed | 0.06 s | 1.9 s |
| Primary paused | 0.50 s | 2.8 s |
| Coordinator killed | 0.18 s | 1.7 s |
| Coordinator paused | 0.60 s | 2.4 s |

Performance has faults on idle links. [The journal](fleet-scale.md#the-runs-of-version-01) has version 0.1 with 800 workers on 48 machines, through power cuts and partitions.

### Rebuilding a large shard

`benchmarks/wide rebuild` wipes a backup of a 4 GB shard that takes 84 MB/s, with `memory` durability. Three runs,
side by side on one machine of 32 cores, with version 0.1:

| | |
|---|---|
| From its restart until it has caught up | 8.8, 8.9 and 12.7 s, each with one image |
| The job's longest gap, with steps of 0.25 s | 0.31, 0.28 and 0.29 s |
| Peak memory of any replica | 6.3, 6.4 and 7.3 GB |

### The coordinator's headroom

`paceline bench headroom` runs 4,000 workers with steps of 333 ms that hold almost no data. With version 0.1, on one machine of 32 cores and 64 shards, the active coordinator
took 1.1 cores and 44 MB at 11,500 steps a second. With quicker steps it ordered 30,000 a second on two cores. Past its limit the job slows down.

Past 1,000 workers, heartbeats slow down in proportion to the fleet. `silent_timeout`, `idle_timeout` and the time
that a worker takes to leave a silent coordinator stretch with them: fourfold at 4,000.

### A long life

What a round, a view or a failover carries does not grow with the job's age. Past `departed_kept`, workers that have gone and passes that nobody is in
move to a reserved table on the shards. `status` only counts them. A name finds its cursor there, and a finished pass stays finished,
also after a restore. Each takes 128 bytes or more of the shards' memory. A worker that left under a default name is forgotten altogether.

`benchmarks/churn` times a one-float step and a coordinator's failover, before and after short-lived workers have each saved a step. One run each, on 2 x 3
replicas on an 8-core AMD EPYC virtual machine. Other work shared it at the start of the first.

| workers | step, before and after | servers' CPU a step | failover | `status --json` |
|---|---|---|---|---|
| `1000000 --named` | 2.4, 1.0 ms | 4.0, 1.9 ms | 140, 105 ms | 3, 211 KB |
| `20000`, with default names | 2.7, 3.0 ms | 4.8, 5.4 ms | 140, 161 ms | 3, 17 KB |

### Sizing: a projection

The design load is 2,400 steps a second, or 50 times what the whole model reached. On such machines, that would take about 1,050 for the servers.

With skewed keys and host groups of eight, the servers' links take in 47 MB for each step, deltas included, and send as much. That is 113 GB/s each way, or **about 45 machines with 25 Gbit/s** that are 80% full.
Uniform keys need about 1.7 times as many. Each machine would hold four or five replicas.

| for each | cores | memory | disk |
|---|---|---|---|
| Replica (192) | 4 | 4 GB | 20 GB; see the disk budget |
| Coordinator (3) | 2 | 1 GB | None |
| etcd member (3) | 1 | 1 GB | Its own, with quick syncs |
| Worker (800), besides training | 0.5 | 0.5 GB | None |

Any replica may become primary, which does the most work: 1.5 GB/s of pushes without host groups. Its tables are 75 MB, and the rest of its memory is for pushes and rounds.
A worker moves 1 Gbit/s each way, and keeps its window of 160 MB. TLS would cost more cores.

## Features

### A step from Python

Median milliseconds for a step that reads, pushes and waits for its acknowledgement, on an idle 32-core AMD EPYC VM:

| step | C++ | Python | caller's CPU: C++ | Python |
|---|---|---|---|---|
| 16 dense floats | 4.8 | 5.5 | 0.3 | 0.8 |
| 2,000 rows of 16 | 5.4 | 6.0 | 0.4 | 0.7 |
| 240 dense tables of 16 | 7.6 | 11 | 0.9 | 4.4 |
| 240 tables, 8 rows of 16 from each | 9.6 | 16 | 1.3 | 6.9 |
| 40 MB of rows | 48 | 45 | 12 | 11 |
| 40 MB dense | 39 | 37 | 5.1 | 5.4 |
| 40 MB dense, no copy | 33 | 32 | 2.1 | 2.8 |

Python adds about half a millisecond a step and 15 to 25 µs a table, and nothing a byte. Runs differ by 10%.

```sh
cmake --build build --target step_cost
paceline up --job run/cost --shards 2 --replicas 1 --durability memory
python tests/client/benchmarks/step_cost.py build/tests/client/step_cost run/cost
```

### Moving average

On 2 million rows of width 16, a step of 25,000 ids took 13.5 to 26.6 ms with an average, and 12.7 to 22.9 ms without. One that the worker kept by hand made it
370 to 430 ms (`python benchmarks/average.py`, three runs on a busy 32-core AMD EPYC VM). A replica spends about 75% more on each row that it applies.

### Admission

`python benchmarks/admission.py --seed 0`, 1 and 2: a factorization machine of width 9 with Adagrad, on 4.1 million generated examples of 16 Zipf(1.1) ids,
in which a rare id matters as much as a common one. It runs on 2 shards, and memory includes the counts.

| `min_count` | Rows | Memory | Held-out log loss, for each seed |
|---|---|---|---|
| off | 4.04 million | 356 MB | 0.4819, 0.4848, 0.4609 |
| 2 | 30% | 47% | +0.16%, +0.05%, +0.08% |
| **3** | 19% | 38% | +0.12%, -0.02%, +0.09% |
| 5 | 11% | 30% | +0.08%, +0.10%, +0.21% |
| 10 | 6% | 25% | +0.14%, +0.10%, +0.08% |

### A table's memory

A sparse row costs its weights and state, and about 17 bytes for its key and index. Expiry adds 4
bytes, and so does Adam, RMSprop, momentum or weight decay. While a replica's saved state or a checkpoint is being written, rows that
change are copied first, which at worst doubles a shard's memory for that time.

| Additive table of width 16 | Table's resident memory over weights | Whole replica's | Longest round of 10,000 new rows |
|---|---|---|---|
| 5 million rows | 1.26 | 2.43 | 3 ms |
| 50 million rows | 1.25 | 1.38 | 41 ms |

The table's figures are from `model_benchmark --benchmark_filter=Grow`. The replica was filled by pushes of 20,000 new
rows. It holds about 400 MB more than its table at either size, mostly recent rounds and buffers.

### A table's speed

Nanoseconds a row on one thread of an idle 32-core AMD EPYC VM with 32 MB of L3 cache, as the median of three runs.
Another sitting was up to 60% slower.

    ninja -C build model_benchmark
    build/tests/model/model_benchmark --benchmark_filter=CUSTOMER/

| Load | Split (worker) | Check | Sum | Apply | Read | Assemble (worker) |
|---|---|---|---|---|---|---|
| `CUSTOMER`: 2,400 of 146,000 rows of width 64, Adagrad | 7 | 10 | 44 | 72 | 27 | 5 |
| `CUSTOMER_X10`: ten times the table and the slice | 8 | 10 | 57 | 73 | 45 | 6 |
| `UNCACHED`: that, in rounds of 32 steps, not 200 | 8 | 12 | 67 | 79 | 52 | 7 |
| `UNCACHED_X10`: ten times again, a table of 7.5 GB | 18 | 11 | 186 | 86 | 98 | 26 |
| `SPARSE`: 125,000 of 9M rows of width 64, and 2M dense floats | 25 | 11 | 53 | 49 | 35 | 18 |
| `SMALL`: 2,000 of 1M rows of width 16 | 6 | 2 | 8 | 34 | 13 | 4 |
| `TABLES_240`: widths 1 to 129, Adagrad | 14 | 9 | 41 | 86 | 40 | 16 |
| `WIDTH_1`, Adagrad | 5 | 1 | 7 | 44 | 11 | 3 |
| `WIDTH_129`, Adagrad | 17 | 15 | 60 | 100 | 51 | 13 |
| `DENSE`, in GB/s: 10M floats | 20 | 41 | 30 | 31 | no copy | 23 |

Apply is counted for each row of a round's sum, and the rest for each row pushed or read.

Tables that a round does not train cost it nothing. With 4,000 idle tables, a step of one float took the default cluster's
servers and coordinators 3.9 ms of CPU, as it did with none (300 steps, one run).

### Ten times the data

A whole job takes about ten times as long. These are from `paceline bench` with 16 worker processes, flat out at s = 3 on
4 shards of one replica in memory, with one additive table of width 64. Ranges are of three or four runs of 2 s.

| from | to | time a step | CPU a step | largest replica's memory |
|---|---|---|---|---|
| 12,500 Zipf(1.05) keys of 900,000 | 125,000 of 9 million | 7.6 to 10 times | 9.6 to 14 times | 4.7 to 5.3 times |
| 12,500 uniform keys of 1 million, with `key_sets = 100` | 12,500 of 10 million | 1.4 to 1.7 times | 1.3 to 1.4 times | 3.5 times |

**Single stages can take longer**, as their memory outgrows the caches:

| ten times the data | sum | read | filling an empty table |
|---|---|---|---|
| From `CUSTOMER`, in instructions (callgrind) | 10.5 times | 9.9 times | |
| From `CUSTOMER`, in time | 13 times | 16 times | |
| From `UNCACHED`, in time | 28 times | 19 times | |
| From 5 million rows of width 16, in time | | | 23 times |

A sum of over 512 MB, or over an eighth of the server's memory, also outgrows the pool of idle buffers, and takes fresh memory from the system in every round.
More shards make each one's table and sums smaller.

### Disk budget

One shard of a 600-million-parameter job, taking 1.5 GB of pushes a second from 800 workers:
`paceline bench customer-shard --set durability=D`, on a 32-core AMD EPYC virtual machine. A day is
scaled up from runs of 15 seconds.

| Written by | `disk` | `memory` |
|---|---|---|
| Each replica | 125 MB/s, or **11 TB a day** | nothing until it stops |
| Each etcd member | 0.4 MB/s, or 35 GB a day | 0.4 MB/s, or 39 GB a day |
| Checkpoints of the whole job (5 GB) every 10 minutes | off by default | 0.7 TB a day |

Check that figure against your drives' endurance. A replica logs one sum a round, so rounds grow longer when
their sums are large, which makes reads older. Rounded steps log a half to a quarter as much. `build/tests/storage_benchmark/storage_benchmark`
times synced appends on the disk under `TMPDIR`.

### Checkpoints and rollbacks

612 million weights with Adagrad (a 5.05 GB checkpoint), on 8 shards of 3 replicas in memory. 32 workers
push 10 MB a second each at s = 3. Everything shares one 32-core AMD EPYC virtual machine. The first two
rows are ranges over three runs; the last is a single run on the idle job.

| Command | Goodput | p99 acknowledgement | Time | The command's memory |
|---|---|---|---|---|
| `benchmarks/checkpoint without` | 98.5-98.8% | 105-120 ms | | |
| `benchmarks/checkpoint with`: one checkpoint after another | 98.2-98.9% | 129-151 ms | 5-7 s each | 38 MB |
| `paceline checkpoint` | | | 2.3 s | 30 MB |

`benchmarks/rollback MILLIONS` rolls a job with Adagrad back three times under four workers. Every shard has three replicas, all on one AMD EPYC
virtual machine. The command reads the checkpoint through before the workers stop. A restore into a new job does the same work.

| Weights | Checkpoint | Job | The command | Workers wait |
|---|---|---|---|---|
| 20 million | 165 MB | 2 shards on disk, 8 cores | 0.7-1.4 s | 0.7-1.1 s |
| 150 million | 1.2 GB | 2 shards on disk, 8 cores | 3.5-6.9 s | 3.3-3.9 s |
| 400 million | 3.3 GB | 8 shards in memory, 32 busy cores | 2.5-3.3 s | 2.4-2.6 s |

### Followers and increments

All on one otherwise idle 32-core AMD EPYC virtual machine, over loopback.

`python benchmarks/follower.py --followers 0` and `1`, three runs each in turn: 612 million weights of width 32 with row-wise Adagrad, on 8 shards of 3
replicas in memory. 32 workers each push 70,000 uniform keys in steps of 1 s, at s = 3. The lag runs from an acknowledgement until a serving thread's reads hold it.

| | No follower | One |
|---|---|---|
| Goodput | 98.7-98.8% | 98.5-98.9% |
| Lag, median | | 0.15-0.58 s |
| Lag, p99 | | 0.79-1.12 s |
| A read of 2,000 keys, median and p99 | | 0.8 ms; 7-8 ms |
| Until `follow` returns | | 3-8 s |
| The serving process's peak memory, for 2.4 GB of weights | | 3.9-4.1 GB |
| The whole run's CPU time, with the benchmark's own reads and checks | 377-434 s | 563-590 s |

The workers are paced and the machine has cores to spare. Where the servers' CPU or links are the limit, a follower takes its share of them.

An increment, or a series' next checkpoint, holds about 10 bytes for each row. The table is from release 0.2.0, which held 20 to 58.
`python benchmarks/increments.py`, one run: 608 million weights on 8 shards of one replica, of which 5% of the rows change.

| | Bytes added | Time | The command's memory |
|---|---|---|---|
| A full export | 2,584 MB | 9.5 s | 39 MB |
| An increment | 129 MB | 21.6 s | 873 MB |
| A series' first checkpoint | 2,660 MB | 1.5 s | 37 MB |
| Its next | 133 MB | 5.5 s | 475 MB |
| `load_export` of the base and the increment | | 11.5 s | |

### What TLS costs

32-core AMD EPYC virtual machine, OpenSSL 3.0, loopback, with other work running; ranges over three runs.

| | Plain | TLS |
|---|---|---|
| `paceline bench dense --job J --seconds 4 --set table.size=1000000` on 4 x 3 replicas, GB/s pushed | 4.5-5.4 | 1.8-2.7 |
| The same, CPU-seconds of replicas and workers for a GB pushed | 1.5-1.6 | 4.1-4.3 |
| One connection, 40 MB messages, GiB/s | 2.0-3.1 | 0.9-1.3 |
| One thread answering 200 clients, messages a second | 38,000-50,000 | 35,000-40,000 |
| Opening a connection, CPU time of both ends | 0.3 ms | 6.3 ms |
| Heap of an idle connection, at each end | 1.1 KB | 25 KB |

The last four rows come from `build/tests/net_benchmark/net_benchmark`. A worker joins only after its
handshakes with the primaries, so a crowd of them delays its start and holds up nobody else.

### Reading speed

CPU seconds for `build/tests/read_cost/read_cost FILE`, on one core of an AMD EPYC virtual machine: the range of three
runs. Each file is a public sample repeated 100 times, about 240 MB of text. Memory peaks at 17 MiB.

| file | seconds |
|---|---|
| Criteo, a million rows | 1.07 to 1.12 |
| The same, with zstd | 1.35 to 1.38 |
| The same, with gzip | 1.8 to 1.9 |
| The same as CSV with a header | 2.3 to 2.7 |
| a9a, 3.3 million rows of libsvm | 1.19 to 1.27 |

### Results on public data

With default options on a default local cluster; the range of ten models. The reference is logistic
regression in one process, at its best rate.

| file | log loss | AUC | the reference's AUC |
|---|---|---|---|
| Criteo, 10,000 rows | 0.4688 to 0.4703 | 0.7437 to 0.7463 | 0.7512 |
| The same as CSV with a header | 0.4692 to 0.4710 | 0.7421 to 0.7447 | 0.7512 |
| a9a, 32,561 rows | 0.3243 to 0.3265 | 0.9068 to 0.9076 | 0.9064 |

Criteo's data is from Criteo Labs' Display Advertising Challenge (2014). a9a is UCI Adult, by Barry
Becker and Ronny Kohavi, in the form that the LIBSVM collection gives it.

### Modes on the built-in model

`benchmarks/modes` compares the modes on the small model of `paceline train`, with compute padded by sleep. That model
forgives old gradients, so it shows what laggards cost, and not what staleness does. Its `--suite` options vary the
length of slow spells and of rounds, switch modes, and make reads old on purpose.

```sh
sudo apt install python3-matplotlib
/usr/bin/python3 benchmarks/modes run/modes --parallel 7     # about 16 minutes on 32 cores
```

Even this model suffers when every gradient is old, as in a loop that reads many steps ahead. If your loop is like that,
run the first tenth of the pass in lockstep.
