# Host groups by default

## The problem

On 1 Gbit/s links the servers' links are the limit, so the only way past a peer with one copy is to send less. [Groups](fewer-bytes.md)
had to be asked for, did not share sparse reads, and dissolved under load: their window was at most 100 ms, and a transfer that
took longer than a fixed patience sent every member alone, with eight times the bytes.

## When a batch leaves

| option | verdict |
|---|---|
| A window from the step's size or the fleet's pace, as before | It delays a quorum on an idle link, and is far too short on a full one |
| Whatever has come when the link is free | By reasoning, two halves of a group then alternate for ever |
| No batch: fetch only the rows that the host lacks | Not built. A shard's rows would be of several versions, and pushes need batches anyway |
| When all who are due have come; else when the link is free and half a transfer's time has passed | Built (73b5f03) |

A worker is due if it has not reached the batch's clock, so a laggard never waits for those ahead. One that misses batches is
awaited ever more rarely. The first steps of each wave do the measuring, so there is no constant for a link's speed.

On loopback, only dense tables of 8 MB are shared. There they doubled `dense --shards 16`, from 278 and 234 steps a second to 600 and 608.
Uniting rows adds two passes over them to save a third of a cheap copy, so it is left out; that was not measured.

## Staying together

Going alone is what hurts on a full link. So the steward keeps a sum until it is settled and sends it to a new primary, a broken
group's steps are offered again, and a silent steward gets a stand-in. A sum's name includes the number of the offer, since one step may now name several.
With 64 workers at saturation, a killed primary, a paused primary, a paused coordinator and a paused worker added 0.03, 0.46, 0.23 and 0.79 s to the longest gap,
and the workers still sent 0.13 bytes for each one saved.

Only stewards talk to the primaries, so a primary that is cut from the workers would draw an eighth of the complaints. Members
therefore ask any primary that their steward finds silent. Notices of several broken batches could each use up one of a step's four offers, so a step waits 5 ms before it is offered again.

## What it gave

Six servers and 64 workers on eight machines, 1 Gbit/s, BBR; steps a second, one run each. ps-lite, with one copy, was measured in another sitting.

| | `dense` | `sparse` | `small` |
|---|---|---|---|
| ps-lite | 18.6 | 17.7 | 4,608 |
| Groups off | 16.4 | 8.1 | 2,010 |
| Default | 79, 98 | 12.0 | 2,250, 2,320 |
| Keys that are row numbers | | 13.1 | 2,270 |
| That, in 16 bits | | 25.6 | 3,250 |

`sparse` and `small` miss the peer. Workers send 0.58 and receive 0.55 bytes for each one saved, as the model of the overlap says. But
a server's link takes in 47 MB a sparse step, of which the two deltas are 25, and is about 85% full: the ceiling is 15 steps a second. For `small` the deltas are 58%.
What is left is in the replicated bytes.

We first read the busiest link's 95% as the limit. It was one host: backups were chosen by member plus shard, so each steward used every second host.
All links carry the same now (9065b56), which moved the rate only from 12.8 to 13.1.

Three later runs in turn with ps-lite, at 97ebe23, gave 87 to 100, 12.0 to 12.6 and 2,000 to 2,140. In those short windows ps-lite itself gave only 10 to 12 and
13 on the large loads, with too few steps to count fairly, so ratios are to its better figures above.

## Keys

| option | verdict |
|---|---|
| Sorted, as differences | Not built. Of 64 random bits it saves about 15 in a group's slice, which is 0.7% of a sparse step, and it moves every row |
| A dictionary for each connection | Not built. It is state that a lost message breaks |
| Only the bytes that differ | Built. No order, no state and no copy of a value: 3 bytes for row numbers, but 8 for 64-bit hashes |

## Why `small` stays at half of ps-lite

*The code that this describes is in commit 9320f38 only. It was never released.*


In namespaces it saves 2,350 steps a second, with the busiest link 70 to 75% full. A server takes in 231 KB for each step of 144: 104 of host sums and keys, and the rest in two deltas.
Full links would give 3,100, or 0.67 of ps-lite. The aim of 0.8 needs 195 KB, and full links too.

| tried | steps a second |
|---|---|
| No disk, or cubic in place of BBR | 2,470 and 2,440, against 2,400 |
| A window two or six times as long | The same rate and bytes. Batches are whole already |
| One round a clock | 2,180, against 2,250. The gate seals first |
| Prefetching | 2,210. Workers receive half as much again |
| A bound of 12 | 3,300, at 196 KB and 86% full |

So the bound keeps rounds to one clock, and leaves too few steps in flight to fill the links. Not built: packed keys in deltas, worth about 4%; coding the floats' exponents, about 15%;
and sums between hosts, whose links are three quarters idle, about 20%. All three are estimates.

## False marks of slowness cost `dense` a tenth

*The code that this describes is in commit 9320f38 only. It was never released.*


On a busy machine, in turn, `dense` over capped links gave 82, 84 and 80 steps a second at e325f9c, and 78, 68 and 68 at f37126a. Its busiest link was fuller, at 82 to 88% against 80, so the load was uneven.
With reads no longer avoiding replicas that are marked slow, f37126a gave 84, 83 and 80. **Open:** the mark must tell a full link from a slow machine.
