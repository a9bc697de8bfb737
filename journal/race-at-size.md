# The race with hundreds of workers, and with faults

## The problem

The race was written for 24 workers that all stay alive. Each host wrote the whole log, which for 200 clocks of 800 x 512 examples is 11 GB. Hosts met at barriers,
and the referee waited for every worker's count, so one lost machine hung the run and it printed nothing. Machines for 800 workers are dear, and we would have them once.

## Examples

| option | verdict |
|---|---|
| Each host writes only its share | A pass gives the next batch to whoever is free, and a lost rack's items to anyone |
| A smaller log, repeated | Rows would memorise it, and the held-out loss would rise |
| Draw each batch as the written log draws a chunk | The teacher is normalised over what it draws, so a label would depend on its batch, and a batch of one has no spread |
| **Draw each example from its own stretch of one stream, with norms that are fixed beforehand** | Chosen. An example is the same for every system and batch size |

Drawing 512 examples takes 1.0 to 2.4 ms, by the model, inside the step. Over 100,000 examples the click rate is within 0.005 of the written log's on each model.
Logs of up to 2^25 examples are still written. Their bytes and the held-out sets hashed the same before and after, for all four models.

For 600 million parameters we widened the rows to 80, and did not add ids. That keeps the teachers, and five times the ids would mostly never have been touched.

## Measuring without disturbing

We first timed commits by polling an observer's version. But each such read has the coordinator confirm its term with etcd and the replicas. A thread that waits
for each ticket would have been worse, since a loop that waits for its tickets gets no previews. So the referee scrapes the coordinators' `examples_total` ten times a second, and
workers only look at their tickets' state.

A fault's cost was first the shortfall in examples against the pace before it. On a busy machine that gave -0.2 s for a power cut with a gap of 0.6 s, and 2.9 s for
the harmless return of the same host. The pace drifts by more than a fault costs. So the time in steps beyond the earlier p99 stands beside it.

## Exactly once

A lost worker takes its last notes with it, so the workers' counts cannot add up. Each sends the ranges of its saved steps every second. The referee checks that
none overlap, and takes the total from the job. With no worker lost, the workers' own total must be right.

The loop had read a batch as its first item and its length. Items that a dead worker gives back need not be consecutive, so after a death it could have trained the wrong examples.

## Traps

- Scoring on all of PyTorch's threads took minutes on an overloaded machine, where they spin. Each thread now scores a part by itself.
- With Shampoo the rival's servers own whole bands of the tower, so of 24 servers some own none. Those now keep an empty tensor.
- The rival's first server also dealt out the batches, one call for each step of the fleet. The referee's process does that now.
- RPC's rendezvous makes a gloo group, which by default connects every pair of processes. With lazy connections, 217 processes started in 25 s on one busy machine. We did not time the default.
- We found no hang in TorchRec or DDP. Every clock waits for a laggard, so their passes are long, and a run that was cut off kept nothing. They now report their curve so far.

## What the large runs showed

Scale has the figures. The first run with 384 workers was a shock: 575 thousand examples a second in a run of 15 s, against 635 for e325f9c on the same machines, and with 64 shards of
wide rows it all but stopped. We had expected twice the release's pace, from the bytes.

| what we suspected | what we measured |
|---|---|
| The network is slower in a large cluster | No. Bare TCP between all 48 trainers and 12 servers moved 260 to 410 MB/s a server each way. We used 60 to 110 |
| The coordinator's messages | Partly. It gets 10,000 messages and sends 9,000 a second for 360 workers, and its machine's tunnel takes 80% of a core |
| One slow server | Yes. In each set one had 28 to 44% of its cores stolen, too little to count as slow. Leaving out the three with the most took the pace from 307 to 575 |

A slow server did more harm than its share. Its part of the preview was late in 60 to 80% of reads, and each of those then took the *whole* tower as committed, two or three clocks old. Every primary also waited for the
slowest of 48 hosts' hints. So a late shard now costs only its own part, and a preview goes out without the last tenth of its hints. The next run had 850, but also chosen servers, so we cannot say what either change gains by itself.

A fleet that waits at the gate lets a few late workers end the wave just as it begins, and the rest then miss it. Not counting that time deadlocked in 1 seed of 100, probably where the gate needed a step that the wave held back. We took it out again.

**Still the limit:** rounds run one after another, each as long as its slowest primary needs (150 to 190 ms), and a step's upload comes before that. Together they fill the default bound, so 40% of steps wait at the gate.
A bound of 8 gave 18 to 28% more pace. Overlapping rounds, or one beat for a whole host, would be next.

The RPC rival did not start with 384 workers at first: connections were reset, we think because a listener queues only 128. Its workers now connect in turn.

## The question for many machines

Namespaces on one machine cannot give 400 workers a core each, so they cannot say who reaches a loss first at that size. The question is: **with 400 workers, 16 servers,
batches of 512 and TLS, how soon do 0.7.0, 0.8.0 and the rival reach DCN's target, and where does a clock's time go?** The smallest cluster that answers it has
50 trainers of 8 cores, 16 servers of 6 and a referee. The log has 300 clocks, or 61.4 million examples. The targets are those that were frozen for 24 workers, 0.4947 on DCN and 0.4894
on the DLRM. We chose that before tuning at this size, and it lets users compare fleets.

## An imitation that fits a few cores

One run at this size takes 35 minutes on a core. So each example stands for eight, with the mean of their clicks, which keeps the labels' noise, and a run stops at half of the pass.
That put DCN's target at 0.39 of the pass for us and just past half for the rival. The fleet then needed 0.35 to 0.42, and about half. It did not predict the bursts below.

The loss at half of the pass, on seed 101, one run each. The tower is under KLShampoo. A fifth of our steps are a clock late, and cold rows two clocks old. The bold ones were raced first.

| model, system | rate | beta1 | warm-up | rows' rate | accumulator | also | loss |
|---|---|---|---|---|---|---|---|
| DCN, ours, whitened | 0.005 | 0.8 | 0.02 | 0.07 | 0.05 | | **0.4891** |
| | 0.006 | 0.7 | 0.015 | 0.15 | 0.15 | beta2 0.95 | 0.4892 |
| | 0.004 | 0.85 | 0.03 | 0.15 | 0.15 | | 0.4898 |
| | 0.006 | 0.8 | 0.03 | 0.15 | 0.15 | | 0.4900 |
| | 0.006 | 0.8 | 0.03 | 0.15 | 0.15 | Nothing late or old | 0.4901 |
| | 0.01 | 0.85 | 0.03 | 0.15 | 0.15 | | 0.4903 |
| | 0.007 | 0.8 | 0.02 | 0.15 | 0.15 | Half late, rows 6 old | 0.4976 |
| | 0.007 | 0.8 | 0.02 | 0.15 | 0.15 | All late, rows 3 old | 0.5172 |
| DCN, the rival | 0.006 | 0.94 | 0.04 | 0.025 | 0.006 | 1.5 moves ahead. It ended too late to be raced | 0.4956 |
| | 0.004 | 0.9 | 0.04 | 0.025 | 0.02 | | **0.4962** |
| | 0.004 | 0.9 | 0.04 | 0.025 | 0.02 | Whitened | 0.4970 |
| | 0.004 | 0.9 | 0.04 | 0.06 | 0.1 | Whitened | 0.4974 |
| | 0.0025 | 0.85 | 0.03 | 0.025 | 0.02 | Whitened | 0.4988 |
| | 0.006 | 0.93 | 0.04 | 0.015 | 0.02 | | 0.4993 |
| | 0.004 | 0.9 | 0.02 | 0.015 | 0.006 | beta2 0.95 | 0.4997 |
| | 0.0025 | 0.92 | 0.03 | 0.025 | 0.02 | Sums of 200, 2 moves ahead | 0.5006 |
| DLRM, ours, whitened | 0.007 | 0.85 | 0.04 | 0.3 | 0.3 | | 0.4857 |
| | 0.005 | 0.9 | 0.04 | 0.3 | 0.3 | | **0.4885** |
| | 0.005 | 0.8 | 0.02 | 0.2 | 0.15 | | 0.4905 |
| DLRM, the rival | 0.005 | 0.93 | 0.05 | 0.05 | 0.05 | Whitened | **0.5051** |
| | 0.006 | 0.94 | 0.04 | 0.08 | 0.03 | Whitened, 1.5 ahead | 0.5137 |
| | 0.005 | 0.93 | 0.05 | 0.03 | 0.02 | | 0.5148 |

On DCN our settings hardly matter, and lateness does. Several smaller waves would make most steps late, so we did not build them.

## The loss gate for rounding and early rows

The same imitation, with 96 workers x 128 for 160 clocks, KLShampoo and whitened rows. Each figure is the change in final loss, in percent, against exact values and fresh rows on the same seed.
The default has rows' sums and deltas in 8 bits, all else in 16, and cold rows three clocks old after clock 32. Seeds 1 to 3 ran before the imitation had the servers' damping of late steps.

| | the default, seeds 1 to 5 | mean, and its 95% interval | with rows read in 8 bits too |
|---|---|---|---|
| DCN | +0.03, -0.08, +0.01, -0.09, +0.04 | -0.02 ± 0.08 | -0.01, -0.03 |
| DLRM | -0.31, +0.13, -0.11, +0.08, +0.19 | 0.00 ± 0.26 | -0.11, +0.15 |
| DIN | +0.07, -0.05, +0.15, +0.11, +0.19 | +0.09 ± 0.11 | +0.02 |
| MaskNet | +0.02, +0.06, -0.04, -0.11, -0.06 | -0.03 ± 0.09 | -0.01 |
| DLRM, width 64, batches of 64 | Not run | | +0.34 |

Every mean of the default is within the gate of 0.15%, though DIN's and the DLRM's intervals are not. Width 64 has not passed: its one pair had the coarser reads, and is above the gate. Reads in 8 bits stay off.

## The answer, and the bursts

[The race](figures-up-to-0.9.0.md#with-400-workers) has the figures. We missed the goal of 2 million examples a second, with 1.6 to 1.7, or 1.6 times 0.7.0's pace. Links and cores are half idle, so
what is left is latency. The goal of three times the rival's speed holds for the first crossing, and in the median without previews. With the defaults it is missed, because the loss does not stay down.

The training loss shows why. Now and then it grows for about five clocks, flickers by up to 45%, and comes back. A **high clock** is one whose loss is over 2% above the median of the 20 around it, after the first
quarter of the pass. We sampled about 210 in a run. These are all our runs of DCN, in `mode auto` unless they name a bound, and each is one run unless it lists several.

| | seeds | thousand examples/s | high clocks | the highest | final loss |
|---|---|---|---|---|---|
| **Rate 0.005, beta1 0.8** | 1, 2, 3 | 1,644, 1,580, 1,795 | Not traced, 28, 21 | 23% | 0.4744, 0.4753, 0.4745 |
| Bound 3 | 1 | 1,396 | Three probes | | 0.4748 |
| Bound 3, `bits=32` | 1 | 1,241 | 27 | 13% | 0.4753 |
| No clip | 2 | 1,749 | 9 | 22% | 0.4746 |
| Plain Adagrad | 2 | 1,462 | 17 | 11% | 0.4801 |
| Lockstep without laggards | 2 | 783 | **0** | 1.8% | 0.4741 |
| Rate 0.003, beta1 0.9, bound 3 | 3 | 1,566 | 6 | 7% | 0.4742 |
| **Rate 0.0025, beta1 0.9** | 1, 2, 3 | 1,581, 1,723, 1,745 | 6, 11, 9 | 24% | 0.4740, 0.4746, **0.6358** |
| Bound 3 | 3, 3 | 938, 1,844 | 3, 8 | 8% | 0.4745, 0.4744 |
| Bound 3, no early rows | 3 | 1,099 | 10 | 11% | 0.4742 |
| Half the rows' rate, twice the accumulator | 3 | 1,654 | 9 | 9% | 0.4749 |
| Adam | 3 | 1,689 | 9 | 17% | 0.4797 |
| A quorum of 0.95 | 3 | 1,537 | 4 | 4% | 0.4744 |
| `FillClock` only for the newest wave | 3 | 1,767 | 13 | 8% | 0.4744 |
| The same, and three times the wait for late shards | 3, 2 | 1,368, 1,613 | 11, 12 | 45% | 0.4748, 0.4753 |
| Bound 3, no previews or early rows | 1, 2, 3 | 979, 1,135, 1,171 | **0, 1, 0** | 2% | 0.4735, 0.4737, 0.4740 |
| The same with no clip | 3 | 1,312 | 2 | 3% | 0.4741 |

The DLRM had 19 high clocks with previews, up to 17%, and 5 without, up to 4%. 0.7.0's held-out loss rises now and then too, as does the rival's.

So previews cause the bursts, and we did not find how. They look like DIN's spikes with 24 workers. What we got wrong:

- **The rate.** Halving it left a third of the bursts, and no smaller ones. We chose that rate after seeing runs on the reported seeds.
- **Split waves, and a preview that counts late steps twice.** Bursts came amid whole waves too, and with the count mended.
- **A late shard's part, which is several clocks old.** We logged every read that lacked a shard. About 1% did, and with longer waits there were bursts in which none did.
- **A preview clips by a norm that is some clocks old.** But without previews the loss is calm with no clip at all.

Three suspects are left. In a clock of 205,000 examples, a row that is just too cold for a preview still gets dozens of gradients, all on old values and undamped, so the hot set should perhaps grow with the fleet.
A preview is made from a wave's hints, and the commit from other steps, so gradients correct a model that is not the one that they are applied to. And a run without previews has more late steps, so its rates are damped more.
A larger quorum helped most among the runs with previews, which points to the second.

The rival took 290, 564 and 497 thousand examples a second with 16, 32 and 64 server processes. Its tower was dealt in bands at first, which loaded some links more. Dealing blocks evened them and gave 481 with 32 processes,
so links were not its limit. Short runs with Adam and with 48 processes gave 477 and 387. Its three seeds are the runs with 564, 497 and 481.

## The default for large fleets

One pass in three ended in a burst, and we had no cause. A default must not hand back such a model, and by the main job's own number plain reads won:
23, 18 and 17 s against 30, 21 and a miss. So the adapter asks for previews only with up to 64 live workers, unless it is told.
That limit was not measured. With 24 workers previews ended at lockstep's loss, and with 96 they had spikes of 3 to 10%. It costs a third of the pace
at 400, and should go once the cause is found. One lead is open: with constant gradients, 1 to 2% of previews went backwards, by up to 0.75 of a clock.
