# Making the data path fast

The first attempts were measured at a load average of 40 to 400, so we steered by CPU-seconds a GB and by profiles.
That hid the two largest faults, which [a quiet machine](#what-a-quiet-machine-showed) showed in minutes.
[The results](figures-up-to-0.9.0.md) still miss several targets.

## Where the time went

The first profile of `dense` gave well over half to the kernel's TCP, about 6% to copying answers into the
caller's array, 5% to copying pushes, and 3% to the server's check for finite values. ps-lite pays the same for
TCP and, as we tuned it, copies no push. We had expected to beat it by leaner code; there was little to remove.

| Attempt | Measured | Verdict |
|---|---|---|
| Dense pages arrive in the result, and pushes may be lent (258c5f1); with the next row | On the second VM, workers' CPU-seconds a GB fell from 1.79, 1.99, 1.74 to 1.13, 1.10, 1.00. Steps a second went from 123, 108, 110 to 152, 125, 73, the last with the host overloaded | Kept |
| Reno on loopback, where the system's default was BBR (c68f5b6) | 1.37 to 1.23 CPU-seconds a GB on `dense`, and 2.27 to 1.97 on `sparse`, one run each | Kept. The peers were given it too |
| `vmsplice` in place of `send`, in a program of its own | 0.36 to 0.28 CPU-seconds a GB | Not built. The receiver reads the sender's pages, so no buffer could be reused until the peer said so, even after a broken connection |
| `sendfile` from shared memory, likewise | 0.45 | Worse |
| Huge pages for all of malloc | Nothing on `dense`, 4% on `sparse` | Dropped |
| Socket buffers of 256 KB; three data threads in a worker | Each cost the workers about 10% more CPU | Dropped |
| Direct writes of 8 MB in place of 1 MB, with `dd` | 1.0-1.2 GB/s for three writers against 1.0-1.3 | Dropped: the disk is the limit |
| Instalments every 5 ms in place of 15 (ef5d10d) | `small`, one copy: 8,799, 4,701, 5,006 before and 8,550, 5,832, 4,615 after. Durable, it was lower in all three. A change of pacing came with it | Reverted |
| A snapshot at twelve times a small shard's size, not three (c9f658e) | Not measured alone. By arithmetic it saves a sixth of the bytes written | Kept |

## Answers that arrive in place

A read can be sent to a second replica while the first is still answering, and the two may be at different
versions. So each place is given out once, and the reserved array becomes the result only if every large page of
the winning answers lies in it. Otherwise all is copied into a new array, and the loser writes to memory that
nobody reads. The network matches parts to places by their sizes alone; a wrong match costs that copy and no more.

## One thread numbered every key

Offered 2.25 or 3 GB/s, the customer's shard took 0.8 to 1.3 GB/s, and in a run of two minutes at 1.5 GB/s its
primary used only 2.9 cores. The adding was shared among threads, but one thread first numbered all 21 million keys
a second. Now keys are hashed into four buckets that share nothing (e1ec6a6). Back to back with 3 GB/s offered, the
old build took 0.84 GB/s and had a failover, and the new one 2.52; later it took 2.29. That is one pair on a busy
machine, so the factor of three is not to be trusted, but the old build never passed 1.5.

## What a quiet machine showed

**One thread carried each server's traffic.** `dense` left half the cores idle, and more threads in the workers changed
nothing (126, 123 and 125 steps a second with 1, 2 and 4). We blamed the scheduler and TCP's windows before we listed
each thread's running time: every server had one network thread, at 97%. The rule for thread counts had been written
twice, and a local cluster's copy gave a quarter of the other's. Deleting it (91986d1) took `dense` with one copy from
247 to 298 and 360.

**The disk was not the limit that we had taken it for.** See [huge pages](huge-pages.md), and then
[keeping the pipeline full](overlapping-rounds.md).

## Passes over memory

With all cores busy, a step costs about as much as the passes that it makes over its 40 MB. Sixteen threads at once took:

| for 40 MB | ms, two runs |
|---|---|
| Copy and check | 13.0, 11.7 |
| The same with streaming stores | 9.9, 9.8 |
| Check alone | 4.8, 5.4 |

Streaming stores need code for one CPU family and save a fifth, so we removed passes instead (79ce1bd). A sparse push
was scattered to its shards, and its read gathered back: a seventh of all CPU, which the peers avoid by sorting keys
beforehand. `Worker::order` gives the same choice, and such keys take the dense tables' path, with no code of their
own. `sparse` with one copy went from 191 and 195 to 247 and 284, though the last sitting gave 209 to 233. `Worker::allocate` does the same for the copy into a
host group's memory: the workers' cores fell from 9.7 to 5.8 at about the same rate, which the disk sets.

In the profile that remains, TCP is over half of `dense`, and the peers pay it too. We pay about a tenth more for
checking values at both ends. On `sparse` we sum and then apply, where they only add.

## Why replication loses on `sparse` and `small`

Summing first pays when steps overlap. With 16 or 64 workers and a window of four steps, a round holds too few:
1.2 to 1.4 bytes reach the one disk for each byte pushed. Matching the best peer would take over 12 GB/s of it on
`sparse`, and it gives 4 at best. With 800 workers the figure is 0.4.

| way out | why it was not built |
|---|---|
| Log on a majority only, and let the third replica take snapshots | It saves under a third, and a slow backup would then stall the job |
| Log half of each delta on each replica, with parity | It would halve the bytes. But a round then needs all three, a restart needs its peers, and every stored format changes |
| Compress the log | The benchmark's gradients are 1 and -1. Real ones hardly compress, so the gain would be false |

## Against the baseline

`paceline train` as in [baseline.md](baseline.md), in turn with 2a35016 on a machine of its own: 6.5, 10.1 and 7.3 s
then, and 3.4, 4.1 and 4.2 s now. The held-out loss went from 0.484-0.492 to 0.483-0.484, which is the optimizer's doing.
