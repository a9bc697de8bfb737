# A shorter clock on the scale models

## The figures

Goodput in %, under `mode auto`, on a quiet machine of 32 cores. Each run measured 5 to 12 s. No run broke a promise, or gave up a worker or a primary.

| | 4862e9e2, its defaults | f5c13651, its defaults | With previews and rounding | Now, by default | Goal |
|---|---|---|---|---|---|
| `quick` | 19.0 | 19.0 | 44.1 | 56.1, 55.6, 55.5 | 60 |
| On 25 Gbit/s | 45.9 | 53.7 | 65.1 | 65.9, 65.1, 65.3 | 75 |
| `miniature` | 8.6 | 8.7 | 34.2 | 62.4, 58.7, 65.0 | 65 |
| `many-ids` | 49.1 | 50.5 | 59.1 | 66.4, 66.6, 65.2 | 80 |
| `tallowmere-small` | 67.9 | 70.7 | 76.4 | 79.5, 79.0, 77.5 | 85 |
| `scale-model` | 50.4 | 51.2 | 93.2 | 96.3, 94.3 | 92 |

**Only `scale-model` meets its goal.** It had shown 85 to 88% beside other loads, and does not alone. The first column's bench draws its keys outside the compute, and the others inside. Most of the gain is from previews and narrow rows.

The exact loads ran in memory, for 3 s. `dense` went from 432 to 469 steps a second to 502 to 510, and `sparse` from 48 to 80 to 69 to 83. **`small` fell by 6%**, from 9,261 to 9,707 to 9,021 to 9,103. We looked later, and found no single cause. In turn with c9e6305b it made 7,875, 9,168 and 10,063 steps a second against 8,046, 9,856 and 10,303, so 2 to 7% fewer.
A step costs the replicas 4 to 6% more CPU, and the workers 1 to 4%. In a profile the largest rise was in the update of rows, which waits for memory, though its prefetch is still there. It is not mended.
`quick` had 58.9, 58.6 and 59.4% in those runs, with [late shards](late-shards.md) and the other changes of that time.

## What each change gained

| change | gain |
|---|---|
| [Nudging a connection](own-queue.md) | `miniature` from 46.1% in one run to 59 to 65. Nine tenths of the hints arrive within 75 ms, not 231 |
| A preview's tables are counted, sorted and copied side by side | The making in `many-ids` fell from 87 ms to 60, and its goodput rose from 62.7 to 66% |
| [One packet for a host's views](one-release-a-host.md) | Nothing that these loads show |
| [Moving primaries off servers that stutter](stuttering-servers.md) | Removed |

The first two pairs are from different hours, and hints began to be summed on their way between them. The ports of [host memory](host-memory.md), [many ids](many-ids.md), [held rests](durable-lane.md), [TLS](transport.md) and
[increments](increments.md) were not timed again one by one. Those entries, and [the short exchange](short-exchange.md), describe 67469cb1.

## What stands in the way

Medians, in ms after the release, of one traced run each.

| | `quick` | On 25 Gbit/s | `miniature` | `many-ids` | `tallowmere-small` |
|---|---|---|---|---|---|
| A worker begins its push | -8 | -7 | -41 | -48 | -25 |
| A primary has enough hints | 11 | 6 | 57 | 22 | About 45 |
| It has made the preview | 14 | 11 | 58 | 83 | About 60 |
| The worker has it | 27 | 16 | 126 | 103 | 82 |
| It computes | 29 | 18 | 127 | 122 | 94 |
| A wave | 87 | 74 | 504 | 506 | 455 |
| The compute alone | 48 | 48 | 333 | 333 | 333 |

The second and the last column are from before the first two changes.

- In `quick` the download takes 12 ms, which is its bytes on a server's link. It begins only once the upload has ended. Towers in chunks would overlap the two, and were not built.
- On fast links and in `tallowmere-small`, all workers want the 32 cores at once. No hop holds most of the time.
- In `miniature` a host's preview is 830 KB, which needs 66 ms of its link, and its hints as much. Most of both is hot rows.
- In `many-ids` one table has nearly half of the keys, and its part of the making is still on one thread. The push takes 30 ms and the read 16.
- With 400 workers on real machines, the last primary's preview comes 50 to 80 ms after the median's.
