# Keeping the pipeline full

## The problem

Flat out at s = 3, `small` left 45% of the machine idle. A worker may have four steps unacknowledged, so 64 workers
need a commit every few milliseconds. We logged each round's phases at the coordinator, in ms:

| `small` | steps a second | round to round | steps in it | seal to votes | etcd | apply |
|---|---|---|---|---|---|---|
| One copy in memory | 11,890 | 10.4 | 122 | 3.2 | 4.0 | 1.8 |
| Three durable | 7,168 | 17.3 | 129 | 10.3 | 3.1 | 2.0 |

A round is sealed as soon as the last has committed, yet 3 to 4 ms of each were unaccounted for. The read age gave it
away: a mean of 1.5 is four steps begun at one minimum, so the whole fleet moved in one wave.

## The options

Each pair was run back to back, while other work compiled at idle priority. Two runs of one build differed by up to 10%.

| option | before | after | verdict |
|---|---|---|---|
| Instalments every 1 ms while a quarter of the workers wait (7bb194c) | one copy 11,890; durable 7,168 | 13,180; 7,232 | Kept. Seal to votes fell from 3.2 to 2.2 ms |
| A fleet's worth of steps seals a round only if it moves the minimum (ec0810e) | 13,474; 8,693 | 14,500; 9,680 | Kept. The idle time fell from 3.0 to 0.4 ms on durable replicas |
| Hold a seal for up to 15 ms, for two clocks' steps | `dense` in host groups 528 | 549, 517 | Dropped |
| Seal the next round while etcd swaps the last (e641c99) | one copy 14,865, 15,893; durable 9,631, 8,383; `dense` in host groups 528, 583 | 14,765, 14,989; 7,827, 9,183; 424, 419 | Reverted |

The first fleet's worth of steps came from the quickest workers, two each. That round freed nobody, and the next had
to wait for it. Now two halves of the window take turns.

## Why overlapping lost

It passed the simulator, and we expected 30% from it, since the disk idles during each swap. But the steps in flight
are fixed by the bound, so sealing sooner only makes rounds smaller, and a smaller round logs nearly as many bytes.
We also think that etcd's sync then queues behind the next round's writes, on the one disk.

## What is left

The commit itself. `small` in async with a window of 16 did 18,197 steps a second on an older VM that did 11,275 at
s = 3. No change to the servers can give that at s = 3 while a swap takes 3.5 ms.
