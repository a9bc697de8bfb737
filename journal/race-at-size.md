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

Every mean of the default is within the gate of 0.15%, though DIN's and the DLRM's intervals are not. Width 64 has not passed: its one pair had the coarser reads, and is above the gate. Reads in 8 bits [passed later](rounding.md#the-gate-for-reads-in-8-bits), with more seeds.

## The answer, and the bursts

These were the first figures, at 4e0994ce. Three of the four runs without previews were at 042d3d23, and all four had bound 3 and no early rows.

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

We missed the goal of 2 million examples a second, with 1.6 to 1.7, or 1.6 times 0.7.0's pace. Links and cores are half idle, so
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

So previews cause the bursts, and we did not find how. They look like DIN's spikes with 24 workers. The suspects that we dropped:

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
23, 18 and 17 s against 30, 21 and a miss. So for a while the adapter asked for previews only with up to 64 live workers, a limit that we had not measured.
It went when we [found the causes](bursts-of-loss.md). Two of them are among the suspects that we dropped above: each trial had removed one cause, and left the others.

## The race after the bursts

The question is the same, **now with the defaults and on seeds that no tuning has seen**, which are 4, 5 and 6. We froze everything before the run. Our settings stay as they were. The rival runs seed 4 with both its raced setting
and the better one that had ended too late, and the other seeds with whichever of those got there sooner. Other tenants take very unequal shares of these machines. So we borrow 20 servers and 56 trainers, and race both sides on the 16 and 50
that lose least in a burn of 6 s. Those left over run lockstep for its final loss, as 40 workers with batches of 5,120, which gives the same clocks.

Six more machines run 24 workers over the same log, with their own settings and a warm-up of as many examples as in their shorter race.
Four groups of six repeat that shorter race, a model each, on seeds 4 to 8. There the rival now has the better setting for DCN that [its late tries](whitened-rows.md) had found.

[The last section](#the-race-of-the-release) has the figures at size. It reports every run but one: the rival's later setting took 58.6 s on seed 4, against 56.5, so the earlier one stayed.

| goal | result | |
|---|---|---|
| Three times as soon as the rival on DCN | 3.4, 4.5, 3.6. On seed 6 the rival first dipped under the target at 56.5 s, which would give 3.2 | Met |
| Twice as soon on the DLRM | Over 8, on one seed. The rival's time limit came with 0.02% of its pass left | Met |
| Final loss within 0.25% of lockstep's | +0.01%, +0.04%, -0.01% | Met |
| 2 million examples a second | 1.38 to 1.73 million over a pass, and 1.54 to 1.84 in its median second | **Missed** |
| With 24 workers, 1.5 times as soon, and twice against Adam | 1.11 and 1.42 | **Missed** |

None of the 791 clocks that we sampled in the four large passes was high. Those previews were made from the first 60% of a wave's hints, so that shortcut brought no bursts back.
The DLRM's held-out loss still rose by 1.1% once, and it crossed its target twice, at 15.3 and 17.7 s.

The pace is no better than before the work on the exchange, though these are other machines. Reads and the preview still take as long as the compute, and they are what differs between our three seeds: 50, 43 and 66 ms.

With 24 workers the two sides have about the same pace. DIN's spikes and the DLRM's misses did not come back in five seeds, but the optimizers have changed too, so we cannot credit the clip.
Before the run the rival had two more tries on each model in the imitation, with whitened rows. They needed 0.74 and 0.74 of the pass on DCN, never and 0.95 on the DLRM, never and 1.00 on DIN, and 0.94 and 0.95 on MaskNet.
That is within the noise of what it had, so it kept plain rows. Its runs with Adam came after all the others, and not in turn with ours. We did not race TorchRec or TensorFlow Recommenders Addons.

## The race of the release

That race had previews from a sample of a wave, which we then took out, and the exchange has changed since. The question is: **does the code that we release still reach DCN's
target three times as soon as the rival, with 400 workers?** Only the same fleet can say. Seeds, targets and both sides' settings stay as they were. To save machines, the rival is stopped after 80 s on DCN,
which can only flatter it. If machine time is left, the same machines then repeat the race with 24 workers, and add TorchRec.

We raced 693cc569 on the 16 of 19 servers and 50 of 54 trainers that lost least in a burn. Only one machine lost more than 1%. [The race](../docs/race.md) has every run at that size. The headline holds.

| | db6042d7 | 693cc569 |
|---|---|---|
| DCN, seeds 4 to 6: our seconds to the target | 16.6, 13.0, 17.8 | 17.7, 23.8, 17.8 |
| The rival's | 56.5, 58.7, 64.7 | 75.7, over 80, 79.1 |
| Thousand examples a second: ours | 1,528, 1,730, 1,378 | 1,237, 1,121, 1,383 |
| The rival's | 521, 522, 526 | 371, 375, 388 |
| The DLRM: our seconds, the rival's | 17.7, over 150 | 15.0, over 100 |
| With 24 workers; against Adam | 1.11; 1.42 | 1.06; 1.41 |

Both sides were slower this time, we by a fifth and the rival by over a quarter. Some of these machines lacked AVX-512, and their round trip was longer. So the two races cannot say what the change of code did.
Seed 5 lost about 4 s at its start, with a gap of 2.5 s between commits. We did not find the cause. None of 827 sampled clocks was high.

Twelve groups of six machines then ran the race with 24 workers, with one or two seeds each. Machine time ended before we had the results of three of the rival's runs with Adam. On the DLRM its old setting ran once, on seed 6, and gave 1.41 where the new one gave 1.44.
TorchRec ran earlier, on 12 machines of its own that we did not choose. We gave them back during its last run.

### Why 24 workers gain so little

| medians | DCN | DLRM | DIN | MaskNet |
|---|---|---|---|---|
| Share of the pass to the target: ours, the rival's | 0.68, 0.71 | 0.88, 0.88 | 0.79, 0.97 | 0.86, 0.92 |
| Our compute, transfer and quorum, ms | 122, 23, 22 | 100, 25, 16 | 99, 31, 17 | 88, 23, 14 |
| Our pace with no wait, over today's | 1.37 | 1.40 | 1.48 | 1.41 |

A fresh gradient buys little at this size, and the rival's servers keep up. With these batches the goal of 1.5 would need an exchange that takes no time, on links with a round trip of 2 to 3 ms.

The start costs us about 1.5 s with 24 workers and 3 s with 400, and the rival much less. In one profile a worker had 32,000 page faults in its first four steps, with 0.4 s in the kernel, and waited 0.16 s for the adapter's first records.
That is a fifth of our time to the target at size, but nothing in a real job, so we left it.

### More tries for the rival

It had twelve more with 24 workers, in the imitation on seed 101. Its tries with `KLShampoo` now number about 40, against our 163, most of which went into the optimizers' design. So they are still not even.

| model | its share of the pass before | the new tries | the best of them |
|---|---|---|---|
| DLRM | 0.88 | 0.83, 0.86, 0.95, never | Whitened rows at 0.3, accumulator 0.3. It was raced |
| DIN | 1.00 | 0.85, 1.00, never, never | Batch 640, rate 0.0015, beta1 0.92, warm-up 0.02, whitened rows at 0.2. It ended too late to be raced |
| DCN | 0.72 | 0.72, 0.73, 0.94 | Batch 1,280, warm-up 0.02, rows at 0.06, accumulator 0.03. Too late as well |
| MaskNet | 0.94 | 0.91 | Batch 800, rate 0.0025, warm-up 0.02, whitened rows at 0.16. Too late as well |

More search would probably take what is left of our lead at this size.
