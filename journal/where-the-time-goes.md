# Where the time goes at full size

`benchmarks/race report --details --link 200` prints every figure here. The job is one pass over 61 million examples, with PyTorch, TLS, `KLShampoo`, batches of 512 and 5% laggards.

## The first question

No run with PyTorch had had 800 workers on a core each, and previews had not run on a fleet since their fixes. One machine cannot say what the slowest of 100 trainers and 64 servers costs.
So: **with the defaults, how long does one pass take on 800 workers and 64 x 3 replicas, how far is that from the machines' limit, and where does the rest go? What do previews, early rows and
rounding change, and do they still make bursts of loss? How do both stand against the rival with 400 workers?**

The smallest cluster that answers it has 100 trainers of 8 cores, 64 servers of 6 and a referee. We had 109 and 69, and left out those that did worst in a burn of 3 s. They are AMD EPYC VMs, at least 2 ms apart,
whose network is a tunnel on their own cores. With bare TCP between all trainers and all servers at once, the median server moved 200 MB/s each way.

## The first table

DCN at f5c13651, seed 13, one run each. The defaults were exact reads and no clip. "Fast" is previews, early rows and `bits="auto"`, with no clip.

| 800 workers, 64 x 3 replicas | the defaults | fast |
|---|---|---|
| **The pass; the target reached, s** | **67.2; 40.3** | **59.0; 47.9** |
| Final loss; clocks with a burst, and the highest | 0.4775; 2 of 114, 11% | 0.4838; 2 of 117, 4% |
| **The cores' limit, s:** 150 steps of 30 ms in the forward and backward pass, laggards doing a third as many | **4.7** | **4.7** |
| The links' limit, s: the mean server's bytes one way, at 200 MB/s | 6.9 | 3.9 |
| The pass over the larger limit | 9.8 | 12.5 |
| *When half of the workers, 90% and the last had...* | | |
| pushed their first step, s | 13.3, 13.5, 13.8 | 16.2, 16.3, 16.7 |
| in a typical clock, a batch, ms | 1, 47, 250 | 1, 51, 233 |
| read the rows and the tower | 283, 316, 597 | 175, 215, 572 |
| computed | 318, 369, 687 | 211, 268, 654 |
| handed the step over | 324, 375, 692 | 217, 276, 670 |
| learnt that it was saved | 547, 831, 1,047 | 613, 656, 985 |
| pushed their last step, s | 64.5, 64.9, 65.2 | 56.0, 56.2, 57.3 |
| left the loop, s | 67.5, 67.5, 67.6 | 59.5, 59.6, 59.6 |
| *A request, typical and slowest 1%, ms:* a read | 277, 602 | 166, 643 |
| From a push until it is saved | 229, 753 | 383, 2,366 |
| *A worker's time, %:* computing; other work of its thread | 7; 2 | 9; 5 |
| Waiting to read; before a batch; in `step()` | 65; 16; 6 | 48; 29; 7 |
| Of a read's wait, ms: the quorum and its commit; the transfer | 195; 82 | About 40; 120 |
| *A trainer's cores, %:* programs, kernel, stolen, idle | 11, 4, 4, 80 | 14, 5, 5, 76 |
| A server's | 4, 9, 6, 81 | 5, 11, 10, 74 |
| Sending, % of 200 MB/s: a trainer; a server | 5; 10 | 3; 7 |
| A server's disk is busy, % | 4 | 3 |
| *The last tenth of a clock's steps, %:* a laggard's; waited to read; began late; slow or lost core | 31; 34; 27; 9 | 29; 27; 28; 11 |
| Of them, on trainers that are 15% slower than the median (11 and 14 of 100) | 24 | 31 |

A clock's times count from when half of its workers had pushed their step before. The shares are of the whole pass, tails included: the quorum does not wait for a clock's last tenth, and the pass's own tail is under 2% of it.
The upload has no row, since no worker waits for it by itself. It lies within the next read's wait.

**The machines mostly waited, so it is the coordination that must change.**

- **The start is the worst part.** Before the timed race, 84 and 96 s passed until every worker had its optimizer, and then 13 to 16 s until the first step. Every machine was idle but one: the coordinator's thread was at 100%,
  four fifths of it in `Announcer::AnswerBarriers`. That went through all waiting clients for each replica's answer, and a worker passed many barriers in a row. The end of the loop took 3 s more.
- **A clock is seven to ten computes long.** In the steady state the coordinator's logic takes 14% of a core. Its machine's tunnel takes 77%, for the packets, and that machine has primaries too.
- **Previews were quicker and learnt less.** They needed 113 clocks to the target, and exact reads 80.
- **One slow server stopped the fast run for about 4 s,** until its primary moved.

The same machines then ran two races side by side, each with 50 trainers and 16 servers. The rival and the defaults were stopped at 80 s. We did not run the rival with 800 workers:
its servers each answer every step, so more workers only make its steps older.

| 400 workers, seed 13 | ms a clock | first step, s | clocks to the target | seconds to it | last loss | bursts; the highest |
|---|---|---|---|---|---|---|
| DCN, the defaults | 251 | 3.5 | 103 | **31.2** | 0.4739 | 2; 9% |
| Fast | 154 | 5.4 | 136 | **32.5** | 0.4763 | 6; 11% |
| The rival | 330 | | 137 | **49.4** | 0.4809, at 77% of the pass | 8; 3% |
| DLRM, the defaults | 240 | 4.5 | 119 | **42.8** | 0.4732 | 6; 14% |
| Fast | 148 | 5.2 | 177 | **40.0** | 0.4764 | 12; 9% |
| The rival | 463 | | | **Over 80** | 0.5032, at 54% | 6; 8% |

So without a clip exact reads burst too. With 16 servers the bytes count as well: a server's take 89 ms of the defaults' clock at 200 MB/s, and 48 ms of the fast one.

## The second question

The fast options needed a third more clocks than exact reads. **Is that the previews, the rounding or the missing clip?** Only a fleet has the late steps, so we asked 400 workers, for 20 to 30 s a run.

Our first guess was late shards, since only 60% of the examples were computed on a fresh tower, and 46% with 64 shards. It was wrong.

| DCN, seed 13 | fresh, % | ms a clock | training loss at clock 19 | at clock 44 |
|---|---|---|---|---|
| Exact | 76 | 251 | 0.552 | 0.524 |
| Fast, 32 shards | 60 | 154 | 0.574 | 0.537 |
| 16 shards | 66 | 153 | 0.573 | 0.530 |
| 8 shards | 78 | 167 | 0.570 | 0.536 |
| A quorum of 0.95 | 71 | 174 | 0.572 | 0.530 |
| No early rows | 63 | 188 | 0.569 | 0.534 |
| *On other machines, with up to 65% of their cores stolen:* rounding alone | 68 | 415 | 0.552 | |
| Previews alone | 49 | 520 | 0.576 | |
| Previews, rounding and a clip | 53 | 405 | 0.577 | 0.546 |

Rounding follows the exact loss clock by clock, and every run with previews lags. The imitation then found the cause: a step's rows counted as old as its coldest one, so the damping of young rows cut the rate of all.

## The third question

Previews, early rows, rounding and a clip are now the defaults. **Do they pass the gate of loss? How soon do they reach the target with 400 workers, against the rival, on new seeds? Where does the time go now with 800, and does
a pass survive changes of mode and lost machines there? How many 40 MB steps a second do they save?** The gate needs 50 races of 36 cores, and the rest needs the full size, so one cluster runs them in turn.

We had 110 trainers and 73 servers, and after the gate chose those that had lost least of their cores in it. The gate ran at 02dd7d1e. All else ran at c5e386f9 without 0aef014b, as did four of the exact runs at width 64.
[Performance](../docs/performance.md) has the gate and the races with 400 workers.

## The second table

DCN, with the defaults, one run each. The two columns are different machines of one kind, and different seeds.

| 800 workers, 64 x 3 replicas | before, seed 13 | now, seed 31 |
|---|---|---|
| **The pass; the target reached, s** | 67.2; 40.3 | **39.8; 23.3** |
| Final loss; clocks with a burst; examples on a fresh tower | 0.4775; 2; 73% | 0.4766; 0; 82% |
| **The cores' limit, s,** counted as above | 4.7 | **4.8** |
| The links' limit, s, at the 200 MB/s of the first machines | 6.9 | 2.9 |
| The pass over the larger limit | 9.8 | **8.3** |
| From the launch until every worker is ready, s, which is not timed | 84 | 32 |
| *When half of the workers, 90% and the last had...* | | |
| pushed their first step, s | 13.3, 13.5, 13.8 | 2.6, 2.8, 3.8 |
| in a typical clock, a batch, ms | 1, 47, 250 | 4, 49, 226 |
| read the rows and the tower | 283, 316, 597 | 148, 174, 401 |
| computed | 318, 369, 687 | 183, 229, 498 |
| handed the step over | 324, 375, 692 | 188, 236, 554 |
| learnt that it was saved | 547, 831, 1,047 | 597, 645, 907 |
| pushed their last step, s | 64.5, 64.9, 65.2 | 37.5, 37.7, 38.3 |
| left the loop, s | 67.5, 67.5, 67.6 | 39.8, 39.8, 40.1 |
| *A request, typical and slowest 1%, ms:* a read | 277, 602 | 134, 579 |
| From a push until it is saved | 229, 753 | 386, 1,115 |
| *A worker's time, %:* computing; other work of its thread | 7; 2 | 13; 7 |
| Waiting to read; before a batch; in `step()` | 65; 16; 6 | 62; 14; 1 |
| Of a read's wait, ms: the quorum; the transfer | 195; 82 | 59; 88 |
| *A trainer's cores, %:* programs, kernel, stolen, idle | 11, 4, 4, 80 | 20, 6, 5, 69 |
| A server's | 4, 9, 6, 81 | 8, 13, 6, 74 |
| Sending, % of 200 MB/s: a trainer; a server | 5; 10 | 4; 7 |
| A server's disk is busy, % | 4 | 3 |
| *The last tenth of a clock's steps, %:* a laggard's; waited to read or at the gate; began late; slow or lost core | 31; 34; 27; 9 | 31; 29; 27; 13 |
| Of them, on trainers that are 15% slower than the median (11 and 14 of 100) | 24 | 29 |

## What stands in the way

- **The exchange is still on the path.** A read waits 134 ms of a clock's 189, while cores are 70% idle and links over 90%. With 400 workers a clock takes 109 to 143 ms, and a pass 3.8 to 4.9 times its limit.
  There the servers' links (10.5 s) are as near as the cores (9.3 to 10.6 s). Five times the rival on DCN means 10 s to the target, or a clock of about 65 ms. With 50 ms in the worker itself, only a compute that overlaps the exchange can give that.
- **Twice the workers buy nothing.** A clock of 800 is half as long again, and each server holds twice as many conversations.
- **The design load got slower than it once was.** It saved 670 steps a second, and 810 while calm, where 67469cb1 saved 1,126 on other machines over five minutes. Its warm-up saved 275 a second, a read took 620 ms, and `status` blamed the links,
  although fewer bytes cross them. We did not record the hosts' loads in this run, and had no machine time left to repeat it, so the cause is open. One suspect is the next point. Another is derived: half of a step's rows count as hot,
  so a host's hint is about 23 MB, all on the critical path, where 67469cb1 held it to a quarter of the bytes.
  Around the power cut two gaps took 2.3 and 3.8 s, against a calm 1.5. A trainer used 5.3 to 5.9 GB, its system included. The run was too short for a snapshot, and its parts were not checked together.
- **Primaries never settle.** The new rule for servers that are woken late moved one 24 times in that job's 105 s, 7 times before the load began and 7 during the audit. It moved 9 in the pass with 800 workers, and 0 to 23 in those with 400.
  Their clocks took 118, 109, 131, 132, 138 and 143 ms with 0, 4, 6, 6, 12 and 23 moves. Noisy machines would cause both, and we have no run without the rule.
- **Workers are given up after 0.7 to 0.9 s,** with no fault of ours: four in two of those six passes, and two in the tour of the modes. That cost a few steps each time, and no example.

## What we got wrong

- The gate's limit of 190 s cut off four of the five exact runs at width 64, which we ran again. So that row's pace compares different machines.
- With plain Adagrad, whose default pushes cold rows in 4 bits, the tables at width 64 outgrew the servers' small disks near the end of the pass. No exact run finished, so **that gate has no verdict**.
  The whole runs ended at 0.4889, 0.4883, 0.4850 and 0.4846, and with `bits=2` at 0.4852, 0.4884 and 0.4848. The exact ones stood at 0.4864 to 0.4895 when they stopped.
- No exact run had 400 workers and the clip, so the one burst in the defaults' 1,395 clocks can only be set against the 8 in 433 of the first, unclipped runs. Nor did we run lockstep.
- We stopped the rival on the DLRM at 80 s, too early to show a speed-up of 5.
- A race that was cut off took its last probe seconds late, and dated it back. That is mended. In the first runs it flattered only the last losses of those that were stopped.
- A burn of 3 s does not find bad machines: one that lost 0.1% of its cores in it lost 65% in the race.

## The fourth question

Since the second table, waves go on without a late shard, hosts beat for their workers, fewer rows are hot, the adapter numbers its ids at once, and workers are judged more patiently. None of it has left one machine, nor has the nudge after a machine's own drops.
**Does a pass still train every example once on separate machines with TLS, and is its clock shorter than at f688de81, at the same loss?**

The full size costs 22 core-hours a minute, and we have 20 left. That buys 64 workers on 8 trainers, and 8 servers, for ten minutes.

## The third table

**This is a twelfth of the full size.** DCN with the defaults and TLS, batches of 512 and the rates of the small race, on 8 trainers of 8 cores and 8 servers of 4. The new build is 263b0567. The two ran in turn.

| seed | ms a clock: f688de81, new | seconds to the target | last loss | from the launch until all are ready, s |
|---|---|---|---|---|
| 71 | 145, 131 | 34.9, 33.0 | 0.4893 (stopped at 91% of the pass), 0.4873 | 17, 25 |
| 72 | 195, 124 | 47.8, 31.2 | 0.4893 (stopped at 93%), 0.4887 | 19, 17 |
| 73 | 127, 114 | 26.7, 27.1 | 0.4887, 0.4888 | 12, 16 |

Seed 71 had a sixth more examples, and its limit of 50 s stopped the new run just as the last was saved. No example was trained twice, and no run had a burst.
The clock is a tenth shorter, if we put the old build's 195 ms down to noisy machines. The target came 5% sooner in one of the other two seeds, and no sooner in the other. So the changes hold on real machines, and gain little at this size.

| the new build, seed 73 | |
|---|---|
| **The pass, s** | **39.7** |
| **The cores' limit, s:** 300 steps of 43 ms in the forward and backward pass, laggards doing a third as many | **13.3** |
| The links' limit, s, at 200 MB/s | 4.0 |
| The pass over the larger limit | 3.0 |
| *When half of the workers, 90% and the last had...* | |
| pushed their first step, s | 1.2, 1.3, 1.5 |
| in a typical clock, a batch, ms | 1, 30, 88 |
| read the rows and the tower | 63, 74, 153 |
| computed | 110, 147, 258 |
| handed the step over | 114, 153, 266 |
| learnt that it was saved | 258, 265, 266 |
| pushed their last step, s | 38.9, 39.1, 39.4 |
| left the loop, s | 39.7, 39.8, 39.8 |
| *A request, typical and slowest 1%, ms:* a read | 60, 161 |
| From a push until it is saved | 141, 290 |
| *A worker's time, %:* computing; other work of its thread | 34; 9 |
| Waiting to read; within its compute; elsewhere | 45; 7; 5 |
| Of a read's wait, ms: the quorum; the transfer | 25; 37 |
| *A trainer's cores, %:* programs, kernel, stolen, idle | 45, 6, 6, 44 |
| A server's | 17, 15, 10, 57 |
| Sending, % of 200 MB/s: a trainer; a server | 6; 10 |
| A server's disk is busy, % | 11 |
| *The last tenth of a clock's steps, %:* a laggard's; waited to read or at the gate; began late; slow or lost core | 22; 6; 41; 31 |

The same thing stands in the way as before. Even with 64 workers, a read waits for half of each clock while links are 90% idle. Computing beside that wait was [built and removed](overlap.md), since it costs up to 1% of the loss.

## Where 0.10.0 stands

**The release has not run at full size.** Our time on many machines is spent, so the second table is the last with 800 workers, and the third the last on separate machines. The second pushed cold rows in 4 bits, which is no longer a default.
Open, for want of machines: why the design load saved fewer steps than 67469cb1 did, what the mends since then gain at that size, and whether five minutes with a snapshot and a power cut pass the checker.

The largest loads that one machine of 32 cores can run are the scale models, whose compute is sleep. This is one traced run of each, with default settings. [The last tuning](last-tuning.md) has every hop.

| | `quick` | On 25 Gbit/s | `many-ids` | `tallowmere-small` |
|---|---|---|---|---|
| Workers; shards | 96; 4 | 96; 4 | 8; 4 | 800; 64 |
| **A wave, ms** | **83.9** | **70.6** | **457** | **500** |
| **The limit, ms:** the compute alone | **48** | **48** | **333** | **333** |
| The wave over the limit | 1.7 | 1.5 | 1.4 | 1.5 |
| *When half of the workers, and 90%, had...* in ms after the release | | | | |
| begun their push | -8.2, -2.5 | -6.7, -2.1 | -34, -24 | -61, -16 |
| heard of the release | 3.1, 6.7 | 2.7, 5.2 | 2, 5 | 16, 65 |
| the preview | 24.8, 29.4 | 12.9, 16.7 | 69, 90 | 75, 103 |
| begun to compute | 26.3, 31.3 | 15.0, 18.7 | 82, 106 | 79, 109 |
| The wave has committed: typically, and in nine waves of ten | 73, 80 | 38, 42 | 235, 259 | 192, 219 |
| Busy cores, of 32 | 14 | 16 | 11 | 18 |
| The busiest link is full, % | 50 | 4 | Loopback | Loopback |
| What the workers wait for | The servers' links, up and then down | Five short hops, with all workers on the cores at once | Copies of the tower | Cores, for over 18,000 messages |

We did not keep each phase's last worker. The commit is off the path in all four. Each is within twice its limit, where the real fleets were at three to eight times theirs, so **the scale models flatter a fleet:** they have no delay, no TLS and no stolen cores.
