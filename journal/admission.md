# Admitting rows by count

Most ids of a click log come once or twice, and each takes a whole row with its optimizer state. `min_count` must count steps for
ids that have no row, alike on all replicas, in bounded memory, and never too low. Only the chosen options were built; the
figures for the others are estimates.

## Counting steps when only sums are replicated

A replica sees a round's sum, in which fifty steps look like one. A host group sums even earlier.

| Option | Verdict |
|---|---|
| Count rounds | Late by a factor of the fleet's size, and it depends on pacing |
| Workers add a column of ones to each row | It sums by itself, but ends pushing without a copy, and a worker with an old declaration would ignore `table set` |
| **Whoever sums also counts** | Chosen. The sum gets one more section, which lists only the keys that several steps pushed: 12 bytes each |

## Where the counts live

| Option | For each waiting id | Verdict |
|---|---|---|
| A map | 21 bytes | Exact, and split by key on a restore. Unbounded |
| A map that evicts | | Makes ids late |
| One count-min sketch | 32 MiB a table and shard, from the first id | Larger than most tables would be without it |
| A chain of growing sketches | About 16 bytes for 0.2% early, and five times that just after growing | No better than the map, and errors add up along the chain |
| Short fingerprints | About 5 bytes | At its bound it can only evict, or admit everything |
| **A map, which becomes a sketch when it is as large as one** | The lower of the two | Chosen |

A sketch cannot be split by key, and a checkpoint must fit any shard count. But shards own ranges of a hash. So each block of the
sketch covers a range of that same hash, and a restore raises every block to the highest of the old blocks that overlap it.

Rows expire lazily, and replicas sweep at different times. Counts cannot do that, since their number decides when the map becomes a
sketch, which every replica must do at the same key. They age in two whole generations instead, by the clock alone.

## What it costs in loss

[The table](figures-up-to-0.9.0.md#admission) has the runs. The aim was a third of the rows within 0.1% of the loss. The mean over three seeds is
+0.09% at `min_count=2` and +0.06% at 3, but one seed misses at both. The guess was that loss would rise steadily with the count. It does not:
up to 10, the differences between counts are no larger than those between seeds.

Memory falls less than rows do. At width 9 a row is only four times a count, and from `min_count=5` on the counts are most of the table.
The log is generated. No real one of that size was at hand.
