# Hot rows, and the clock of a full-size host

## The problem

At full size 800 workers saved 670 steps a second, and 810 while calm, where 67469cb1 had saved 1,126. No cluster could be had to ask again.

The stand-in is one host of that run: `tallowmere-full` with 16 workers, kept to 8 cores, and a link of 150 MB/s, against 16 shards in memory on other cores. It had a goodput of 35%, and the calm fleet 34%.
Its trace showed a hint of 20 MB going up and a preview of 21 MB coming down between two computes, and reads that waited for their early rows even longer.

## A clock's bytes

KB or MB of messages for each wave, counted as they were sent. The counts need no quiet machine. **Bold** ones lie between two computes.

| | `miniature`, a host, KB: before | now | 67469cb1 | Full-size host, MB: before | now | 67469cb1 |
|---|---|---|---|---|---|---|
| Up: **hint** | 886 | 337 | 463 | 19.8 | @HINT | 12.5 |
| The rest of the sum | 1,535 | 1,725 | 3,231 | 37.2 | @REST | 78.3 |
| Keys of reads | 343 | 349 | 384 | 6.9 | @KEYS | 10.0 |
| Down: **preview** | 773 | 345 | 582 | 21.0 | @PREVIEW | 21.4 |
| Rows. About a tenth are **fetched again** | 1,866 | 1,785 | 3,197 | 43.0 | @ROWS | 82.3 |
| Between servers: both copies of the deltas, for each host | 1,659 | 1,658 | 2,998 | 95 | 95 | 191 |

Beats, views and receipts are under 2%. The stand-in's deltas are six times a real host's share, since it has no other host to sum with. That punishes 67469cb1 most, which had 28% there, in a run of 12 s after 12.
So the stand-in does not show 67469cb1's lead. Its own first run at full size had saved 699 steps a second from 10 to 24 s, and reached 1,126 over five minutes. The 670 came from 42 s with faults, and 24 moves of primaries by a rule that has since gone.

A host sends 1.1 million distinct rows of 40 bytes, so its link needs 380 ms a clock, and allows a goodput of 85% or so. The plan's 45 MB assumed 2 bits, [which cost loss](narrow-rows.md).

## Which rows are hot

A row had been hot after two pushes in 25 steps. Each worker guesses by itself, and a host's hint has what any of its 16 guesses: 13,000 rows in `miniature`, where 6,700 are hot.

A worker now keeps a byte for each key's hash, which counts its steps. All counts are halved once a hot row needs 8. A new hot row is then known after 4 to 8 steps, not 2, and a worker learns from its first steps even if they stay whole.

That leaves the rows that really are hot, which at full size take 10 MB. So we imitated 400 workers for a whole pass, with hot rows fresh and the others two clocks old, or three from clock 32.
Each figure is the change in final loss against one in 3,000, in %. The DLRM's seeds differ by 0.4%.

| hot if one example in | DCN: seeds 301, 302 | 51 to 55 | DLRM: 301, 302 | 51 to 55 |
|---|---|---|---|---|
| **1,000** | -0.02, 0.00 | +0.07, 0.00, +0.07, +0.01, -0.01 | -0.05, -0.42 | -0.12, -0.08, +0.01, 0.00, -0.06 |
| 500 | 0.00, +0.03 | +0.05, +0.02, +0.06, +0.02, 0.00 | +0.39, +0.06 | +0.03, +0.45, -0.11, +0.19, +0.09 |
| 150 | +0.01, -0.01 | | +0.30, -0.37 | |

We first chose 500, and took 1,000 after seeing the DLRM's +0.13% on the seeds that were to judge it. So 1,000 is a second choice on those seeds.

Rows between 1,000 and 3,000 are given up only where that buys time: if they are rounded, and the hot rows outweigh both the towers and 256 KB. The race's models never are. A step gives up a third of its rows at most, the coolest first.
67469cb1's plain quarter had [left a table of equally warm rows most of a wave behind](true-previews.md). A third keeps such a table's cold share under the half at which [its rate is damped](age-of-previewed-rows.md).

@RACES

## What else held the host back

| fault | mend |
|---|---|
| `auto` stayed at a bound of 3. Early rows need the next clock's gate, so they left late, and the workers waited in their reads. The tuner saw nobody at the gate | A worker reports the share of its step that it lost so, and that counts as waiting |
| A host's fetch waited half a transfer for one absent worker, 200 to 280 ms | That wait shrinks with the share that is absent |
| One thread widened the host's 1.1 million rows | All do. It takes 20 to 30 ms |
| A push copied each row twice, to its shard and then to its part | Once |
| Rows that a worker's own commit had changed came again in 8 bits | In 4, like those that they replace |

@GAINS

## A step's CPU

ms for one full-size step, before these changes, from a profile on a Xeon. Copying a row of 64 floats takes 25 ns at best.

| | ms | ns a row | |
|---|---|---|---|
| The load's own keys and gradients | 73 | | Within its compute |
| Picking the worker's rows from the host's | 14 | 110 | They lie at random in 290 MB of small pages |
| Dealing a push to the shards | 11.5 | 92 | |
| Dealing it to the parts; telling hot rows | 11; 3 | | The first is gone |
| Finding the worker's own last keys | 13 | | |
| Refreshing rows from the preview | 10 | | Now a third as many, and asked for ahead |
| The host's sum; numbering and sorting its keys | 9; 17 | 72 | |
| Rounding; widening | 7; 7 | 100 | Three times the copy, as [measured apart](narrow-rows.md#kernels) |
| All, with the network | 204 | | 8 cores give each of 16 workers 267 ms of a clock of 533 |

## Tried, or not built

| | verdict |
|---|---|
| Half as many hot rows again | `miniature` had 74.6% for 75.7, and the stand-in 41 for 37 |
| Sending the rest at once, and not after the preview | `miniature` had 70.6% |
| Leaving a preview's rows out of the early fetch, so that they cross once | Not built. They are now 4% of a host's rows, and that fetch is off the path. One wrong guess would cost a round trip after the exchange |
| Workers that decode their rows straight from the shards' answers | Not built. It would save 300 MB and about 14 ms a step at width 64, but cost narrow rows four times their copy, on the path |
| We blamed the rule that lets a fetch wait for the commit | Wrong: it already allows for a read that has waited |
@TRIED
