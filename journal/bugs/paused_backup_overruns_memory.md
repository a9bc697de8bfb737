# Open: a replica can pass a small `memory_mb` for a moment

**Found by** an independent test of the core, by resident peaks at `memory_mb = 600`. No process was killed.

| when | peak before | cause | peak now |
|---|---|---|---|
| A backup pauses while a snapshot is open | 632 to 707 MB | Rounds were kept for it in memory that the snapshot's copies had taken | 588 to 614 MB |
| It pauses after one was closed | 678 to 713 MB | Up to 512 MB of idle buffers were kept, whatever the server's memory | 499 to 557 MB |
| One read asks for every row of a shard that is 93% full | 656 to 723 MB | The answer is built whole, up to 1 GiB | The same |

**Partly fixed.** Kept rounds leave room for snapshots, and idle buffers take an eighth of the memory at most.
What is left: staged pushes, queues, kept rounds and answers each have their own bound, and the bounds add up to more than the whole. That needs one account for all of them, and reads that come in pieces.

**Test.** The script of this name, with `--open` and `--read`.
