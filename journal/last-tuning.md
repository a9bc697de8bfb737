# The last tuning of the scale models

## The problem

Pushes in 4 bits stopped being a default, so every figure of the scale models was out of date. At b2886a49, with default settings and seeds 81 to 83, `quick` had 56.2, 57.3 and 57.3% goodput, and `many-ids` 67.5, 66.0 and 65.5.
`miniature` and `scale-model` met their goals. We looked for small changes that would alter neither the protocol nor the loss.

**We found none that raises a scale model.** The one change that landed [halves what a checkpoint costs narrow rows](large-shards.md#which-rows-have-changed).

## Where a wave goes

Medians in ms after the release, of one traced run each, with default settings on a quiet AMD EPYC machine of 32 cores.

| | `quick` | On 25 Gbit/s | `many-ids` | `tallowmere-small` |
|---|---|---|---|---|
| A worker begins its push | -8.2 | -6.7 | -34 | -61 |
| It has handed it over | -6.9 | -5.1 | -15 | -60 |
| Its host has summed the hints | 2.9 | 3.2 | No group | -21 |
| A hint reaches its primary; nine tenths have | 5.4; 10.7 | 4.4; 7.1 | 5; 23 | -10; 42 |
| The primary begins the preview | 11.2 | 7.3 | 20 | Not told apart |
| A shard's part has come; nine tenths have | 21.5; 26.3 | 10.5; 14.2 | 57; 88 | 56 |
| The worker has all parts | 24.8 | 12.9 | 69 | 75 |
| It computes | 26.3 | 15.0 | 82 | 79 |
| **A wave** | **83.9** | **70.6** | **457** | **500** |
| The compute alone | 48 | 48 | 333 | 333 |
| The longest wave that meets the goal | 80 | 64 | 416 | 392 |
| Goodput of that run, % | 57.5 | 68.6 | 74.9 | 71.0 |

Without the trace, `tallowmere-small` had 79.8% in the next run, so its column overstates the wave. `many-ids` was eight points higher on this machine than in the runs above, with the same data path.

## What stands in the way

**`quick` waits for its servers' links, one way at a time.** A primary takes in 12 hints of 162 KB, which need 9.7 ms at 200 MB/s. From the start of its preview until a worker has it takes 13.6 ms, against 5.6 on fast links.
Those two are two thirds of the 36 ms between two computes. Over the whole run the busiest link is half full, since the download cannot begin until the upload has ended. Towers in chunks would overlap the two, and need a change of protocol.

**On 25 Gbit/s no hop is long.** Links are 4% full. The 22.6 ms are 1.6 to push, 8.3 until the host has its slowest worker's step and has summed, 4.1 until the primary has enough hints, 5.6 to make and send the preview, and 2.1 to read it.
The goal allows 16. All 96 workers copy, sum and widen a tower of 2 MB at the same moment, which by our count moves 860 MB through one machine's memory in each wave. Those kernels have 9% of the profile, and the load's own keys and gradients 19%.
No other function of the library or the servers has 2%.

**`many-ids` is a chain of copies.** A wave has 152 MB of hints and as much of previews, on loopback. Its 124 ms are 19 to push, 35 until the primaries have the hints, 49 to make and send the previews, and 13 to read. The goal allows 83.
Alone on one core of a Xeon, with cold caches, a step is dealt out in 15 ms and a shard's preview is made in 9. The dealing is 4.7 ms of scattering 25 MB, 4 of counting 390,000 keys, and four passes of about 1. So no kernel can give more than 1% of a wave.

**`tallowmere-small` has 1,000 processes on 32 cores.** They keep 16 cores busy on average, or about 7 core-seconds a wave, and most of that falls between two computes. The goal leaves 59 ms there, which is 1.9 core-seconds.
A third of the CPU is the kernel's, for over 18,000 messages a wave. Our largest function has 2.4%: each worker numbers all of a preview's keys, to find its own 3,000.

## What we tried

Each ran in turn with the default, by a switch in one build, for 4 to 6 measured seconds.

| change | goodput with it, % | without | verdict |
|---|---|---|---|
| A host group for `many-ids`, by letting previews go through a relay from 2 workers on, not 96 | 69.4, 73.7, 71.3 | 74.9, 73.5, 75.7 | Left out. See below |
| The same with 4 workers; with 16 | 83.4; 49.1 | 80.3; 41.5 | One run each |
| In that group, a host's sums split among threads from 2 MB, not 16 | 70.9 | 69.4 | The wave stayed at 431 ms |
| In that group, work shared among threads from 0.5 MB, not 2 | 78.3 | 69.4 | The wave was 428 ms against 431, so the rest is noise |
| `quick`, with work shared from 0.25 MB | 56.9, 56.7 | 57.5, 57.6 | Worse |
| The same on 25 Gbit/s | 68.7, 67.6 | 68.6, 68.8 | Nothing |
| An aggregator with 4 threads, not 12: `quick`; on 25 Gbit/s | 56.9; 69.8 | 57.6; 68.8, 69.8 | Nothing |
| With 3, in `tallowmere-small` | 81.1 | 79.8 | One run, within the noise |
| Counting a step's rows for each shard in the pass that hashes them | | | 32 to 35 µs to deal a step of `small`, against 33 to 34. Taken out |

**We had expected the host group to be a sure gain,** from [two earlier runs](hot-rows.md#what-stands-in-the-way). It does shorten the median wave, from 457 ms to 431, and saves the replicas a third of their CPU.
But with 8 workers it saved no more steps in any of three pairs, and its reads were older in each: 2.1, 2.0 and 2.4 clocks against 1.8, 1.8 and 2.1. Six seconds are only 13 waves, so one wave is 7% of such a run, and these pairs cannot show a small gain.
Groups on loopback have also [made a race's loss rise further](packed-fleet.md#a-second-look), so a default needs the gate of loss. `connect(host_group=)` asks for one, and is worth trying with large towers on one machine.

## `small` against 0.9.0

We profiled both builds at once on the same five cores, so that both met the same noise. They saved 823 and 824 steps a second. A step cost the replicas 842 µs of CPU before and 850 now, and the workers 717 and 743.
No function of the data path moved by more than 8 µs. The largest rise was in dealing keys to shards, and the last row above did not win it back.

## The release, on new seeds

The code of 9f0b28b8, untraced, with seeds 411 on, on another quiet machine of the same kind. Runs measured 4 to 10 s, and `miniature` ran beside `scale-model`. None had a violation, a death or a failover. There was no time for six seeds of any.

| | goodput, % | goal |
|---|---|---|
| `quick` | 57.6, 57.8, 56.9 | 60, missed |
| On 25 Gbit/s | 69.2, 69.1, 68.4 | 75, missed |
| `miniature` | 68.8, 66.4, 68.2, 66.0, 66.4 | 65 |
| `scale-model` | 98.0, 98.0, 97.4, 97.8, 97.8 | 92 |
| `many-ids` | 61.6, 59.9, 57.2 | 80, missed |
| `tallowmere-small`, with previews | 80.4, 79.4, 79.0 | 85, missed |
| [The full-size host](hot-rows.md), one run | 46.5, in 5.2 GB | 65 in 5 GB, both missed |

**`many-ids` was 15 points lower than in the traced runs,** which measured 6 s where these measured 10. It is durable, and its reads were older here, so we suspect that its commits fall behind on this machine's disk, or as its tables grow. We did not trace it.

**The full-size host's link is now 80% full.** It sends 6.2 MB for each step and receives 5.2. With pushes in 4 bits it had 51%. At 6.2 MB, 150 MB/s allow a goodput of about half, so 1,500 steps a second are out of reach on such links with the default's 8 bits.
The manual's 1.7 MB of replication for each step is [67469cb1's count at full size](full-size.md#the-answer), also in 8 bits.

The exact loads ran in turn with c9e6305b, for 1 to 3 measured seconds. All but `latency` were in memory.

| steps a second | c9e6305b | now |
|---|---|---|
| `small` | 10,079, 9,567, 9,245 | 10,324, 9,245, 9,756 |
| `dense` | 488, 488, 456 | 512, 544, 504 |
| `sparse` | 87, 88, 90 | **80, 86, 86** |
| `latency` | 1,168, 1,096, 1,180 | 1,433, 1,095, 1,065 |

`small` is level, though a step costs its replicas 3 to 8% more CPU. **`sparse` was 2 to 8% slower in each pair.** `dense` is quicker, but takes 9 to 22% more CPU a step. We have no cause for either.
