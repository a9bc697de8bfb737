# Quicker previews

## The problem

A preview lies between two computes. With 400 workers [a read takes 108 ms of a clock's 154](where-the-time-goes.md), and only 60% of the examples were computed on a fresh tower with 32 shards, against 78% with 8.

## The making

We timed a primary's threads in a load like the race's: 26 tables of rows, 12 dense ones under Adam, 16 shards, and hosts of 8 workers. The machine was busy, so all figures are CPU time, as medians.
With 200 workers and one unsaved wave a preview took 2.2 ms:

| weighing the steps | summing | counting votes | copying the rows | optimizers | reading, rounding and packing |
|---|---|---|---|---|---|
| 0.47 | 0.67 | 0.23 | 0.42 | 0.22 | 0.18 |

All of it came after the last hint, and the first three grow with the hosts and the unsaved waves. So a primary now keeps each wave's sum and votes, adds hints four at a time as they come, and checks each once for each version.
These runs had 400 workers, and were made in turn with a switch in one build:

| ms after the last hint | before | after |
|---|---|---|
| Weighing | 1.4, 1.1 | 1.5, 0.8 |
| All else | 2.7, 2.4 | 1.6, 1.2 |

The runs differed in how many waves were unsaved, so the first row shows nothing. **The gain is about 1 ms, under 1% of a clock.** It costs about 3 ms of CPU a wave off the path, so 2 more than before in all. We had expected 8 ms of making at this size.

67469cb1 also [applied the earlier waves to the towers beforehand](short-exchange.md#what-we-changed-then), with 8 shards. We left that out. The race's 32 shards have about one block of Shampoo each, and the optimizers were a tenth of the making under Adam. Shampoo was not timed.

## A late shard

A relay gave up on a shard after three times the median's wait, or 50 ms. The host's workers then read the committed towers from all shards. That takes about 80 ms in the large race, and mostly asks the stalled machine too, which holds replicas of three shards.
Among 64 machines that lose cores to others, one is often late.

So a relay now waits with all its patience, unless that shard was late in the wave before too. A shard that is always slow costs one long wait, and then as little as before.
The simulator shows both cases. With 800 workers on 64 shards, fresh examples then rose from 46 to 82%. That run also had [the towers' new age](age-of-previewed-rows.md#late-shards), which raises the same figure, so **this change was not measured by itself.**

## Where previews do not pay

With 8 workers, steps of 15 MB and all on one machine, [previews and early rows were slower than exact reads](many-ids.md#distinct-rows-in-the-new-adapter): 19 to 23% goodput against 26%. The servers' commits bind there, and previews only add work.
The coordinator grants them whenever a commit takes over a 32nd of a lap, so it does not see this. We had blamed the gate, but in a trace it was the making: a preview of 10 MB a shard took as long as the commit.

So we had the quorum try. After 32 waves, if the workers' reads take over 40 ms and over half as long as a commit, it times 12 waves with previews and 12 without, and keeps the quicker way.
It tries the other again after 128 waves, and ever more rarely while that loses. A fleet of 64 or more never tries: previews have always won there, and a trial would cost it over a second.

**Only the simulator shows a gain, and the one measure on real processes was worse.** With 8 workers, 150,000 rows a step and 2 shards on one disk, on a quiet machine:

| | goodput in three runs, % |
|---|---|
| Always previews, timed from 6 to 13 s | 24.8, 20.4, 19.9 |
| With trials, timed from 17 to 24 s | 13.8, 16.3, 15.4 |

The comparison is badly made. The later span has larger tables, and by our count of waves it holds part of the first trial, in which the benchmark still fetches rows early. We did not note which way won.
It needs both runs over one long span, and the adapter's load that showed the fault. A default must show its gain, so the trial was removed. Its code is in 40cdf665.
