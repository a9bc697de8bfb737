# Messages at fleet scale

## 800 workers on 64 shards: small messages

`paceline bench tallowmere-small` first gave 67 to 80% goodput on 32 cores, with 23 of them busy. A
256 KB step is 64 slices, receipts, read requests and replies of 4 KB or less. The profile was flat:
63% kernel, no function above 7%, mostly wake-ups and cold caches. So the cost was in the number of
wake-ups, and no tuning of one function would help.

Reads went to the backups, to spare the primary. For small reads that is the wrong way round: it
doubles the connections, and a slice and the read that follows it go to different processes. Now a
small read goes to the primary, a small slice waits up to 2 ms to share its write, and both answers
leave in one write.

| Three runs each, in turn, 32 idle cores | Goodput | Mean read | Mean acknowledgement |
|---|---|---|---|
| Before (36fb60d) | 0.67, 0.78, 0.80 | 34 to 56 ms | 373 to 587 ms |
| After (1027dfc) | 0.90, 0.92, 0.93 | 20 to 21 ms | 184 to 191 ms |
| After, every process under `SCHED_BATCH` (one run) | 0.87 | 28 ms | 170 ms |
| After, `durability = "memory"` (one run) | 0.96 | 10 ms | 112 ms |

We guessed that `SCHED_BATCH` would help by letting messages pile up before a wake-up. It did not.

## 4,000 workers on 256 shards: the coordinator

`paceline bench headroom`, on 48 machines, with each coordinator on a 4-core machine whose virtual
network spends a core on about as many packets as the coordinator does. One run at each stage.

| Stage | Result |
|---|---|
| Two threads, brief placements, fewer views | Collapse: no coordinator active, all three at a full core |
| Heartbeats slow down past 1,000 workers | 50% goodput, 17 false failovers, one commit a second |
| Compressed seals, and brief status for the bench's own polling | 67% goodput, no false failover |

- **The collapse fed itself.** A worker that heard nothing for 350 ms called all three coordinators at
  every tick, 80,000 messages a second to each. That starved their writes to etcd, so none could become
  active and answer. Searching now never raises the rate in step with the fleet: past 1,000 workers,
  every heartbeat and every timeout counted in heartbeats stretches in proportion. The price is that a
  silent worker among 4,000 is declared dead after 2 s, not 0.5 s.
- **Manifests are the coordinator's bytes.** 12,000 steps a second at 25 to 55 bytes, to 256 primaries,
  is 77 to 169 MB/s. They are nearly all repetition, so seals above 8 KB are deflated, once.
- **Placements were a storm in waiting.** Each carried 768 names and addresses, and went to every
  worker whenever any replica's health changed: 120 MB a change. Names now go only when they change.

That left 67%. The next two stages, one run each:

| Stage | Result |
|---|---|
| Primaries go home together, between rounds (6fe79a1) | 77%, longest gap 0.36 s instead of 3.5 s, 0.9 cores |
| Rounds paced by the step (7f51ac9), and no beat for a begin or a wait at the gate (53d69c2) | 96% at 0.5 cores; a later run gave 83% at 0.8 |

- **Handovers were a drip.** Servers on 20 machines never start at one instant, so a new job took
  whichever replica spoke first, and then moved one primary home every 500 ms. Each move voids every
  worker's Readys. We thought of voiding only the steps that touch the shard, but a real step touches
  all of them. So the moves go in one batch, and a new job waits 2 s for its preferred primaries.
- **The last two changes were measured together**, so we cannot share the gain out between them.
- **Where it goes now.** At 96%, each second the coordinator took 12,000 beats from workers and 13,000
  from replicas, and sent 19,000 views, 9,000 greetings, 5,000 directives and 4,000 seals and
  instalments, 16 MB in all. A round took 45 ms to prepare, 5 ms in etcd and 25 ms to apply.
- **Where it breaks.** 8,000 and 16,000 workers both got about 11,000 steps a second, with the
  coordinator at one core. We took that for its limit, without a profile.

### The profile

On one machine, at 4,000 workers and 256 shards, 65% of the coordinator's time is in the kernel, at about
30 us a message. Over loopback the sender also pays for waking the receiver, which was 29% alone.

| suspect | finding | done |
|---|---|---|
| The limit of 11,000 steps a second | Probably not the coordinator's, which orders 19,000 on one core. Every mark went to shard 0, so one server answered 24,000 requests a second. Three network threads for it cut the median read from 25 ms to 1 ms | Each part of a run marks its own shard |
| Scans of all clients | A third of the time at 8,000 workers on 16 shards, where rounds are frequent; under a tenth at 256 shards | An array and a hash table replace the tree, and scans skip clients with nothing new |
| Greetings | 9,600 messages a second. Skipping those that follow a directive would have saved half at most | They slow down past 64 shards, to 2,300 a second. A coordinator may now also be 0.7 s late with one, not 0.17 s, before replicas fall silent |
| The ledger applied twice | Not among the profile's first 60 functions | Nothing |
| The one mutex | System calls are made outside it | Nothing. Spreading the replicas over six threads was no better, in one noisy run |
| Acknowledging at the commit, before the replicas apply | It would save the apply phase, 25 ms on the fleet and 70 ms here | Not tried: it changes what an acknowledgement rests on |

With two cores for the coordinator, goodput went from 65% (one run) to 84% (one run), though other changes to rounds
and reads came in between. What is left looks like the rig's: 768 replicas each parse and apply every manifest at the
same instant, on 30 cores. We asked twice for real machines to confirm that, and none were to be had.

## False failovers in an overload

`tallowmere-model` on one machine replaced 196 primaries in 12 s, nearly all because workers complained of silence. Each
change has every slice sent again and voids every Ready, so the next complaint follows. The rule that ignores complaints
about most shards did not help, since they came a few shards at a time.

| rule | failovers, whole scenario | a smaller copy on two cores |
|---|---|---|
| A primary is silent after three times its own usual answer | 196 | 14, 22, 26 |
| Spare one that has taken a slice in the last 0.4 s (b580613) | 83 | 28 |
| **Silent after three times the slowest answer of any primary in the last 5 s** | 0 in two runs: one until its disk was full, one in memory | 2, 6, 3 |

The second fails because a stalled job sends no slices, so every primary looks idle. The price of the third is that one
slow answer delays, for 5 s, the complaints about another shard. A dead or paused primary is found by its heartbeat.

## What real machines found

No fault broke a promise; the figures are [below](#the-runs-of-version-01). Two things were wrong that
one machine had hidden.

- `train` named its workers after its process id. Reading the code before the first run on 25 like
  machines showed that they could take each other's names. The names are now random.
- Servers that shared a disk each counted on all of it. With the whole model, 13 replicas on an 8 GB disk
  let their logs grow to about 700 MB each, which is all of it, and a whole zone's replicas stopped. The job went on with the
  other two zones. After a restart of everything, on those full disks, it did not commit in the minute
  that we watched. With each log held to its share of the disk (4894285), the same run used 370 to 570 MB a
  replica, and restarted in 5.4 s.

Our first throughput runs lasted 15 s, and began with the primaries unevenly spread. They gave 153, 292,
970 and 1,580 MB/s at 8 to 64 shards, which is better than linear only because the first two were poor.

## Packed goodput: a storm of hedges

`tallowmere-small` gave 90 to 93% at 1027dfc and 87 to 91% at fdbcdb7, with a p99 read of up to 580 ms. We took that for a
regression, and suspected the longer rounds, Reno and page faults. We found none. In one sitting 1027dfc gave 82% and
562b755 gave 92%, and in a calmer one 562b755 gave 98%.

The fault was in how the fleet took a short disturbance. Timelines showed stalls of about a second that outlasted any
cause. A read that is 30 ms late is sent again to a backup, shard by shard. Small reads go to the primaries, so no worker
had dialled the backups, and one late moment made the fleet open up to 51,000 connections at once.

A hedge helps against one slow replica, and only adds to a cause that many share. So its wait now counts from the read's
last answer, and is multiplied by the number of shards that owe one. With one slow shard it is as before. Probes for
missing receipts stretch in the same way.

To test that, we stopped all 192 replicas for 0.2 s, twice in a run of 9 or 10 s:

| Three runs each, in turn | Goodput | Longest gap | Failovers | Hedges and probes, in the first run |
|---|---|---|---|---|
| Before | 81, 88, 74% | 0.9, 0.7, 2.2 s | 2, 0, 21 | 200,000 and 230,000 |
| After | 89, 90, 89% | 0.5, 0.5, 0.5 s | 0, 0, 0 | 13 and 13,000, with the probes not yet changed |

Connecting to every replica at the start would have spared the dials, but not the doubled reads, and triples the sockets.

## The whole job at once

400 workers, the whole model, laggards, a switch and a power cut ran together once, at e0e80c5 ([figures](figures-up-to-0.9.0.md#the-whole-model)). We wanted no gap
between acknowledgements longer than a clock's transfer and 1.5 s, which is 9.8 s. The switch and the power cut stayed within that. But two of the three worker
machines whose gaps we looked at had one of 17 s, from 38 s on, at s = 3 and before any fault. It is two clocks long, so a round probably held two clocks; we did not confirm that.

## The runs of version 0.1

These were made before flow control, default host groups and quorum rounds, on a 32-core VM or on 48 VMs of 4 cores.

### On one machine

`paceline bench tallowmere-small`: 800 worker processes and 192 replicas, steps of 256 KB, 5% laggards. Three
runs, on a machine with little else to do.

| | measured | target |
|---|---|---|
| Goodput | 97.5%, 97.9%, 97.0%; 92.5% in another sitting | 90% |
| Start, final audit and stop, together | 8 to 10 s | A start in 30 s |
| Cores | 10 for replicas, 7 for workers, 1.2 for coordinators and etcd | |
| False failovers; workers wrongly declared dead | None | |

`paceline bench tallowmere-faults` puts that fleet through a paused worker, the death of a primary while every
worker's window is in flight, and a switch from async to s = 2 with the workers 45 clocks apart. In three runs no
promise broke, and only the paused worker lost a step. Its laggards do not catch up, so its goodput means little.

A limit on open files, ports or threads that is too low for the fleet is named before anything starts. CI runs
`tallowmere-small` at 25 workers and 2 shards a core.

### Faults on the fleet

`tallowmere-small` in [25 parts](../docs/bench.md#several-machines), with `stagger=true` and `workers_per_process=8`. Two
runs of 3.5 minutes acknowledged 842,000 steps, and lost and dropped none. A power cut discards unsynced writes.
The figure is the longest time with no acknowledgement. The target for one machine is 1.5 s.

| fault | commits stopped for |
|---|---|
| Power cut to a machine with 12 replicas | 0.8 s |
| A machine with 8 replicas cut off | 0.8 s |
| A machine with 13 replicas destroyed, and replaced by an empty one | 0.7 s |
| Power cut to the active coordinator and its etcd member | 1.0, 1.1, 1.2 s |
| The same machine cut off | 1.1, 1.4 s |
| Power cut to a zone, with the active coordinator | 2.2 s |
| A zone cut off; only its outgoing packets; only its incoming ones | 1.3 s; 0.9 s; 1.6 s |
| Power cut to every server, and within a second to the last two etcd members | Until 0.9 s after the last was started again |
| 2 ms between zones; 1% loss from one zone; a disk of 20 operations a second; zones' clocks 2 hours apart | No gap of 0.5 s |

The second run also had gaps of up to 1.4 s in its first 15 s, before any fault. We do not know why.

### Training on the fleet

Each of the 25 machines ran this against one job, with `min_workers = 800`:

```sh
paceline train --job job.toml --synthetic 4194304 --workers 32 --batch 10 --step-time 0.25 --slow-share 0.05
```

The rate is the default, 0.07. A batch of 10 keeps a clock at about the 8,192 examples of the
[128-worker runs](../docs/modes.md). The held-out loss passed their target of 0.4925 after 77 s, and ended at 0.4830 after
151 s. The machines' counts of saved examples add up to exactly 4,194,304, and goodput was 91%.

### Throughput by shards

`paceline bench sparse --workers SHARDS --set warmup=8 --seconds 30`: 40 MB steps, flat out.

| shards and workers | server machines | worker machines | pushes saved | against linear |
|---|---|---|---|---|
| 8 | 3 | 2 | 235 MB/s | 1 |
| 16 | 6 | 4 | 482 MB/s | 1.03 |
| 32 | 12 | 8 | 1,102 MB/s | 1.17 |
| 64 | 24 | 16 | 1,885 MB/s | 1.00 |

The target is 0.85. Reads move as much again. The tunnels are the limit here, so this shows how the load spreads,
and not what a server can do. The last doubling alone gained 0.86 of linear.

### The whole model

`paceline bench tallowmere-model --seconds 30` in 25 parts: 602 million parameters under Adagrad, and 100 workers
with 40 MB steps, flat out. Restart and rebuilds were timed once the load had ended.

| | |
|---|---|
| Pushes saved | 1.4 GB/s |
| Tables | 4.95 GB, or 77 MB a shard |
| A replica's peak memory | 240 to 690 MB |
| A replica's disk | 370 to 570 MB |
| Restart of every server and coordinator, from a cold cache, until the job can commit | 5.4 s |
| Rebuild of an empty replica; of a machine's twelve | 1.4 s; under 5 s |

The load swamps these links: acknowledgements stopped for up to 12 s.

On one machine, with 7 million rows in place of 9.4 million and `memory` durability, it saves 184 steps a second
(7.4 GB/s) once 25 s of warm-up have passed. The longest gap was 2.1 s, and no primary was replaced. The durable
scenario does not suit one machine: it needs 100 GB of memory and 75 GB of free disk, and each round writes up to
7.5 GB to that one disk, so acknowledgements are up to 12 s apart.

### The coordinator's headroom

`paceline bench headroom`: 4,000 workers with steps of 333 ms that hold almost no data, 5% laggards. On one machine
it ran in 8 [parts](../docs/bench.md#several-machines) for 12 s, with `memory` durability. The three coordinators shared two
cores, and everything else had the other 30.

| workers | shards | steps a second | goodput | active coordinator | median read |
|---|---|---|---|---|---|
| 4,000 | 16 | 11,500 | 99% | 1.0 core, 43 MB | Under 1 ms |
| 4,000 | 64 | 11,500 | 99% | 1.1 cores, 44 MB | 1 ms |
| 4,000 | 128 | 11,200; durable 10,500 | 97%; 91% | 1.1 cores, 55 MB | 2 ms; 9 ms |
| **4,000** | **256** | 10,100, 9,700, 8,700; durable 8,300 | 87%, 84%, 75%; 71% | 1.0 to 1.2 cores, 83 MB | 14 to 36 ms; 60 ms |
| 8,000 | 16 | 18,300 | 79% | 1.1 cores, 66 MB | 47 ms |

The target is the bold row at full speed, on two cores. The coordinator stays well within them, but **full speed has
not been shown**. In the last two rows the machine is short of cores: reads slow down, and they never reach the
coordinator. Two of those four runs replaced primaries, 7 and 16, for no fault of their own. On the fleet, the target gave 96% and
83% at 0.5 and 0.8 cores, while one server took every request.

To find the coordinator's own limit, 4,000 workers took async steps of 80 ms on 16 shards. On one core it
saturates at 19,000 steps a second. On two it ordered 30,000, over twelve times the design load. Past its limit the
job slows down; nobody was declared dead. Most of its time goes to the kernel, for a beat and a view or two each step.

Past 1,000 workers, heartbeats slow down in proportion to the fleet. `silent_timeout`, `idle_timeout` and the time
that a worker takes to leave a silent coordinator stretch with them: fourfold at 4,000. Past 64 shards, the
coordinator's greetings to the replicas slow down likewise. So at 256 shards, a replica that can send but not receive is
noticed after 1.5 s, not 0.7 s. One that is dead or silent is noticed as soon as ever.
