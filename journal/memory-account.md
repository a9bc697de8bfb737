# One account for a replica's memory

**Problem.** A replica could pass `memory_mb` by up to 160 MB of 600 ([the bug](bugs/paused_backup_overruns_memory.md)). Tables and snapshots could take five eighths of it,
pushes a quarter, and answers, each of two queues, kept rounds and idle buffers an eighth each or more.

## Where the bytes were

The guess was that staging, queues and kept rounds added up. To check, each replica of 0.7.0's design printed its parts at the tick with its highest resident size, in MB:

| case | resident | buffers in use | idle buffers | tables | snapshot's rows | kept rounds | staged and queued |
|---|---|---|---|---|---|---|---|
| A backup pauses after a snapshot | 504 | 410 | 71 | 163 | 165 | 73 | 0 |
| It pauses while one is open | 616 | 421 | 170 | 163 | 165 | 73 | 0 |
| One read of a whole shard, just after the answer has left | 723 | 414 | 286 | 279 | 0 | 73 | 0 |

The guess was wrong. Staging and queues were next to nothing. In the pauses, what was in use never came near the limit, and the excess was *idle* memory: the pool kept a surplus for 5 s
whatever its bound. An account that each part books its bytes in would have missed that, and would have counted a round three times when it is kept, queued and on its way to a peer.
The read was a second cause: an answer of 275 MB, built whole beside 279 MB of tables.

## The account

Tables, rounds, slices and answers all come from one pool of buffers, so the pool already knew the sum. It now has a **ceiling**: seven eighths of the memory, less
what the process holds outside the pool, which is measured once a second. The pool gives back idle blocks before it grows past that. `MemoryAccount` reads what is left, and frees
kept rounds for whoever asks. This adds no atomic operation to a buffer that is reused.

Five bounds went: idle buffers, usual kept rounds, most kept rounds, answers, and a peer's own queue. Three shares stay, none of which is needed for the sum to hold:

- Pushes keep their quarter, because the coordinator's grants are counted against it.
- Any one queue keeps its eighth. A paused peer's queue cannot be taken back, so without that it would hold the account full and slow the job.
- Kept rounds take half of what all else leaves, since a peer's round arrives without asking.

**No deadlock.** Nobody waits for memory that another holds. A push, a round or a piece of an answer waits only while earlier ones of its own kind are unfinished, and rounds also for a snapshot,
which needs none of them.

## Answers in pieces

A shard answers from one version, so the pieces must agree. Only the last way was built.

| way | why not |
|---|---|
| Refuse an answer that does not fit | It would break programs that work, such as one that reads a whole model |
| The client splits the read, and retries until the versions agree | Under training they never do |
| A pin of the replica's own | It copies each row that changes, so it needs most memory when there is least. If it gives way, the read starts again, perhaps for ever |
| **The tables stand still until the last piece is made** | Taken. It needs no memory, and always ends |

That replica goes on logging and voting until its queue is full, and its peers serve other readers. It makes pieces as fast as memory allows, so it stands still only while the part that
does not fit crosses the link. A reader that stops loses its turn after 3 s. An answer that fits is built whole, as before.
An observer gets only half a second, and then [reads a snapshot](bugs/slow_reader_stalls_the_job.md).

## What the simulator found

One seed in seven runs with most replicas' memory full for ever, and must still make progress and keep every promise. It showed that skipping every round that finds another in the queue costs a fetch each.
So a full account still queues a 64th of the memory.

One seed in 3,000 failed with "a failover without any fault". Two backups skipped rounds while they wrote snapshots, and the coordinator took their primary for slow. At first we called full memory a fault,
and left it out of the seeds without faults. That hid a flaw: the primary had delivered the round, and no other could have done better. With every seed made calm and full, 8 of 300 failed.

A backup that skips a round now reports it as received, which is where the primary's blame ends with a slow disk too. It takes that back when it fetches the round, so a primary that cannot send it
again is still replaced. It votes only for what it has logged, as before. A log that lacks room still reports nothing.

That left 6 of 1,000 such seeds. A primary whose *own* memory is full holds seals back during its snapshots, and keeps no rounds for its backups. It is slow, so that handover stays.
Seeds without faults have full memory again, with every check. They excuse a failover only if it finds a primary much slower whose own memory is full, and three at most.
Of 1,500 calm and full seeds none then failed: 16 had one such failover, and 2 had two, counting those that the old check put down to a moved slot. The coordinator cannot see whether the successor's memory is full too, so some of them gain nothing.

## Numbers

Each of the three cases ran ten times, and the highest peak of the 90 replicas was 532 MB of 600. Nearly all were at 524 to 530: idle buffers now fill the memory up to the ceiling, where they cost nothing.

The ordinary path was compared with 0.7.0 in turn, on one shard and three cores of a machine that was overloaded three to seven times. These are medians, with ranges:

| load | runs of each | | steps a second | replicas' CPU a step, ms |
|---|---|---|---|---|
| `small`, 4 workers | 7 | 0.7.0 | 123 (67 to 134) | 2.13 (2.02 to 2.88) |
| | | now | 100 (49 to 153) | 2.06 (1.96 to 2.59) |
| `sparse`, 2 workers | 4 | 0.7.0 | 2.1 (1.7 to 2.7) | 462 (368 to 543) |
| | | now | 2.3 (0.7 to 3.7) | 407 (327 to 1,400) |

CPU a step did not rise. The pace of `small` was lower in six pairs of seven, but varied threefold between runs of one build, so it should be timed again on a quiet machine.

## What is left

The account refuses no single round, and none of the rows that are copied for a checkpoint's or a peer's image. Making rounds wait for those would let a stalled download stop the job.
A nearly full shard whose rows mostly change during one download, or in one round, can therefore still pass its memory. That is from reading, and was not tried.
