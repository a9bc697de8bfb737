# Flow control

## The problem

On fifteen machines with 1 Gbit/s links, 64 workers with 40 MB steps committed nothing in 105 s, with 68 false changes of
primary. Each worker may have four steps in flight, and TCP shares a link evenly, so nothing finished until nearly
everything did. Nothing limited the bytes that a primary kept, either: 24 workers took one with `memory_mb = 512` to 2.5 GB.
Loopback had hidden both. [The manual](../docs/flow-control.md) describes what stands.

## What is granted

| option | verdict |
|---|---|
| Longer timeouts alone | They end the false failovers, but slow real ones, and bound no memory |
| Credits of bytes, as in Homa | Not built. A step is of no use until it is whole, and TCP below already paces bytes |
| A turn for a whole slice or answer, in one order on all replicas | Built (1315d23). One more round trip, and only above 64 KB |

With turns alone, `paceline bench full-links --set host_groups=false` saved 12.9 steps a second with no failover, and
the busiest link was 96% full. With 10 MB steps offered at 26, 53, 107 and 530 a second, it saved 24, 46, 64 and 64, and the
largest replica took 89, 201 and 184 MB at the first, third and fourth.

## How many turns

A few, or as many bytes as have been seen to move within a horizon. We guessed that the horizon of 100 ms caused the
drops in a wave of 24 lockstep workers on three machines (2.8 MB steps, 45 ms of compute). One run each, in steps a second a machine:

| horizon | 100 ms | 20 ms | 5 ms |
|---|---|---|---|
| Workers alone | 27 | 32 | 33 |
| In host groups | 87 | 85 | 79 |

Fewer bytes mattered three times as much, and a short horizon starves a replica whose turns are slow for want of CPU. It stays at 100 ms.

A link that narrows a thousandfold at once, with every worker holding a turn, cost a false failover until replicas
learned to [shed such a crowd](reach.md#a-link-that-narrows-at-once).

## When memory is full

Each primary can be full of parts of steps that wait for memory at another. At first the first in rank won: a primary recalled later
slices after 0.25 s, and dropped them after 3 s. That needs all primaries to agree on a rank in which every step comes after all that it
waits for. The simulator, with room for a single slice, found five ways round it, and each got a rule: equal slices that hid progress, a step that went
alone ahead of its predecessor, sums out of order, a declaration behind a rollback, and a cut worker's parts. The rule for sums then made two primaries
evict each other's steps for ever (seed 4013999), the largest kind among the failing seeds.

| option | verdict |
|---|---|
| A primary overdraws for a slice that outranks all that it holds | No message, but no bound: each older step that arrives overdraws again |
| A spare place on each primary, taken in the order of the shards | It cannot deadlock until a primary changes, and then a holder needs an earlier shard. It also costs a round trip a shard |
| The coordinator admits every step | A round trip for every step, though memory is rarely short |
| **Primaries keep a quarter, which the coordinator grants to whole steps** | Built. It costs nothing until a primary says that it is full |

The first three were reasoned about, not built. With grants, rank only orders the links, and no wait depends on it. The argument is in
`memory_grants.h`: a granted step needs nothing more, and if granted steps are whole and still cannot commit, as behind an earlier step
after a failover, the room is given out again. So the limit yields before the job does. Recalls, evictions, the dropping of stale sums,
three timers and the rule against a cut worker's memory all went.

Our first version let a grant past the limit only once no turn held memory. A frozen worker's lapsed turn holds it for 3 s, on one
primary after another, and the fleet stood still for 5 s. Only turns that move count now.

At first only a commit freed memory, except in lockstep. A round was then never larger than memory, and on a full link
its delta cost as much as its steps: one step in 0.9 s. Now summed slices are freed in every mode (7db0b9a), while the sum is within
half the budget or two slices. The first version livelocked in 6 of 6,000 seeds, since a freed slice is lost with its sum.
An instalment that passed the previous seal spoiled that sum, so it now waits for the seal. And after an abandoned round the next
may hold any subset, so nothing is freed until one commits.

## Complaints

A full queue drops packets, and two retransmission timeouts silence a sound connection for 0.6 s. The worker cannot tell that from
a cut, but the replicas' round trips show the queue. So the coordinator believes a complaint only after 16 of those, which on an idle link is no delay.

## BBR on a short queue

On fifteen machines at 100 Mbit/s, whose tunnel has packets of 60 KB, cubic ran clean for five minutes, but under BBR 64 and 200 workers committed next to
nothing: 128 false changes of primary in 16 minutes, and 178 in three. Connections had repeated half of their bytes, heartbeats included. A queue of 50 ms
holds ten such packets, and BBR keeps at least four in flight on each connection, so we take three turns to be enough to overflow it. 64 workers in namespaces had not shown it.

Fewer turns would leave faster links idle, and smaller packets cost this tunnel most of its speed. Choosing Reno for every socket would overrule the operator on
paths where BBR is better. So a process leaves BBR only once one of its connections has repeated an eighth of its bytes, and 128 KB.
Both sizes then ran for two minutes with no failover or death (e0e80c5). No automated test covers it. In namespaces, before this change, 200 workers under BBR had no failover but did not finish
within the 70 s allowed, and the report counted 176 deaths, which may be only those of the ended processes. That was not run again.
