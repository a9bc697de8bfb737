# Sending fewer bytes

[Host groups by default](host-groups.md) has since replaced the window, the forgotten sum and the unshared rows.

## The problem

Loopback TCP carries 365 to 480 steps of 40 MB a second at best, and the target was about 500 with three
durable replicas. The plain path did 114 on `dense`, with 23 cores busy. The current figures are in
[docs/performance.md](figures-0.1.0.md#sending-fewer-bytes).

## Who sums a host's pushes

| option | verdict |
|---|---|
| Slots in one shared segment, claimed with atomics by whoever comes last | Not built. Each state of a slot needs a rule for a claimant that stops, and none of it could run in the simulator |
| A daemon on each host | Not built. One more thing to deploy and watch |
| One worker is steward; messages over a Unix socket; shared memory only for bytes that no longer change | Built. Nothing shared can be held, and the protocol part is a state machine that the simulator runs with lost, late and repeated messages |

The steward forgets a sum once it has the receipts. Keeping it for a new primary would save bytes in a failover,
but would make the workers depend on the steward until the commit. They keep their own slices anyway.

A sum is staged under its first step's name, so the primary drops it when the ledger settles that step, and needs
no timer. The ledger itself did not change: it still admits each step at its worker's next clock.

Only the coordinator knows whether a group is whole, so it tells a worker how long its step has been held back. A
timer on the acknowledgement would have fired in every slow round, and added load just when there is too much.

## What it gave

Three runs each on 32 cores, in steps a second. Each block is one sitting.

| `dense` | runs |
|---|---|
| Plain | 114, 118, 112 |
| Host groups of 8, first version | 250, 268, 256 |
| The same with 8 shards | 264, 266, 260 |
| The same with `durability = "memory"` | 321, 302, 316 |
| **Second sitting:** sums on a pool of 12 threads, and pages that arrive in shared memory | 256, 302, 235 |
| **Third sitting:** the same | 277, 281, 288 |

The guess was that fewer bytes would be enough. But only 13 of 32 cores are busy: at s = 3, 16 workers have 64 steps
in flight, so 515 a second needs a cycle of 124 ms, and an acknowledgement alone takes 180. Going by the bytes
logged, the job makes about ten rounds a second, and each round sums, ships, logs and applies the whole 40 MB three
times, however few bytes came in. The second version halved the median read, from 21 to 11 ms, and gained a tenth
at most. What is left is in the round, and in each worker's copy of its step into shared memory.

Both were later cut, by [huge pages](huge-pages.md) and [`Worker::allocate`](data-path.md#passes-over-memory). A round
now takes 45 to 50 ms, of which 40 are the three logs' 120 MB going to one disk. Without the disk the same job did 931
steps a second.

## Sparse rows

Eight steps of 125,000 Zipf(1.05) rows out of 9 million name 660,000 distinct rows, so summing them saves 34%, and
so would sharing their reads. Summing is built, since it is the same code. The first sitting gave 31, 39, 40 plain
and 41, 48, 36 in groups; with a longer warm-up it was 40, 40, 40 and 43, 36, 39. The replicas spend 7 CPU-seconds a
GB either way. So sharing reads of hot rows was not built.

No saving between worker and server can reach 470 here. A round of 32 steps has 1.8 million distinct rows, or 15 MB
a step for each of three logs. At 470 steps a second that is 21 GB/s, on a disk that took 5.8.

## bf16

It is a conversion at each end of the wire, so that sums and tables know only float32. [Deltas and logs](replicated-bytes.md#16-bits) followed later. That costs a pass
over the values on each side, which on loopback is more than TCP saves: `dense` went from 82, 123, 123 to 92, 116,
104, and the workers' CPU from 1.6 to 2.3 s a GB. Converting while splitting and summing would spare those passes,
at the price of a second version of each kernel; it was not tried. The setting stays, off by default, for slow
networks: on a link held to 10 Gbit/s it gave 1.8 times the steps. The click model's loss moved by 0.0002 at most, in either direction.

## Not resending what the reader has

Not built. Every round of both loads changes every dense page, so it could save nothing there, and a steward
already serves one version any number of times for one read.
