# Checkpoints, restores and running without a log

## Taking one version while the job trains

A `Checkpoint` command is an ordinary entry in a round, so every replica meets it at the same version
and freezes its shard there. Frozen pages are shared until they are written. The command then pulls the
pieces. Pulling was chosen over having replicas write files, because it needs no shared storage and
leaves one process to say that the checkpoint is whole.

### Who keeps the frozen image?

The first design (fcbdc4b) kept it on all three replicas, so that the copy could move to another if its
source died. The guess was that sharing pages would make this nearly free. It is not. With uniform keys,
the first round after the freeze writes to every page, so each replica copies its whole shard inside one
apply, and acknowledgements wait for a majority of them.

The second (36e0910) releases two replicas as soon as the third has answered. The primary and one backup
are a majority, so no commit waits for the copying, and reads move away from a slow backup by themselves.
The price is that a source that dies costs a ten-second timeout and a fresh start.

`benchmarks/checkpoint`: 612M weights and their Adagrad state, 8 shards of 3 replicas in memory, 32
workers with steps of 1 s at s = 3, checkpoints back to back through the 12 measured seconds. A 32-core
virtual machine that was also compiling, at times heavily. The variants ran in turn, except that the
first figure of the second row is from an earlier trial.

| | Goodput | p99 acknowledgement (ms) | Largest replica (GB) |
|---|---|---|---|
| No checkpoint | 0.985, 0.988, 0.987 | 120, 105, 118 | 0.99 |
| Three replicas keep it | 0.628, 0.631, 0.621 | 5057, 4724, 3375 | 2.9 |
| **One keeps it** | 0.982, 0.989, 0.987 | 151, 129, 134 | 1.8 |

The first design missed the 5% target by far, and the second costs nothing that three runs can show. We
did not profile the stall. All 24 replicas faulted in fresh memory on one machine at once, so separate
hosts would probably suffer less. Not measured: the same with `durability = "disk"`, whose logs did not
fit the machine's disk, and lockstep, where a slow read has no slack to hide in.

## Restoring through rounds

| Option | Why not, or why |
|---|---|
| Write a snapshot file for each new replica | Needs access to their folders, and a way to tell etcd's record about a version that no round made |
| Hand replicas an image, as a peer would | A second way into the replicated state, with its own failures to get right |
| **Commands with uploads** | Replication, failover and exactly-once come with the round. Chosen |

The saved ledger goes in with the first command, not the last, so all that could be wrong with it is
found before any row moves. Rows overwrite, so a repeat needs no record of how far the last try came.
The job remembers only which checkpoint it is loading, and admits nobody until the last upload.

Rounds of 32 MB, one at a time, restore 5 GB in 22 s. Overlapping them would be faster; nobody has
needed it yet.

The test that cuts one byte off a checkpoint's file failed at first. Files were padded to a 4 KiB block
for O_DIRECT, and the lost byte was padding. No data was at risk, but "a truncated file is refused" was
not true, so files are now cut to their exact length and padding within them is checked.

## `down` without a log

The plan was one checkpoint at `down` and a restore at `up`. But workers may still be pushing, and a step
acknowledged after that checkpoint's version would be lost. The job would also come back at an older
version than etcd's record, which is just what it must never do by itself.

Instead each replica, at SIGTERM, stops its network and writes a snapshot, its uncommitted rounds and its
promise, in the usual files. `up` is then the same in both settings, and so is a rolling restart. After a
crash those files are merely an old disk, which the protocol already distrusts. The checkpoint at `down`
is still taken, as the newest thing to restore if every copy is lost later.

## What the log costs at the customer's load

One shard at 1.49 GB/s of pushes wrote 440 MB/s on each replica, with rounds at most 50 ms apart: 0.89
bytes on three disks for each byte pushed. Dropping the log saved little CPU (2.9 against 3.1 seconds a
GB), so `memory` is about wear, not speed. One run with `max_round_delay` at 0.333 s wrote 130 MB/s a
replica, at 86% goodput and a mean acknowledgement of 0.67 s. The machine was overloaded then (the default
reached only 58% right after it), so take only the bytes from it.

## Whose checkpoints a series removes

Another job's checkpoint may be all that is left of it, so a series removed only its own job's. But each Slurm run is a new job, and left three
for ever. Removing whatever is oldest would let a job that was started by mistake rotate a good model away. So the ledger lists the jobs
that its state was restored from, and a series removes theirs too.

The job's id proved too weak a test of "its own". Three old disks, or a job folder that is lost with all of the data, leave a job with the same
id and less, and its schedule rotated the good checkpoints away. Comparing versions fails once it has caught up, so the series compares the ledgers' terms.
Refusing to save would leave a running job without checkpoints. Only sparing the others would last until a later job was restored from the newest, and
claimed the id as a forebear. So they are renamed out of the series.

## Without locks

| Option | Verdict |
|---|---|
| Write without a lock | Two writers mix their files, and the series then removes good checkpoints for a damaged one |
| A draft with a random name | Safe, but nobody can tell a killed writer's gigabytes from a live one's, and a mount point cannot be filled in place |
| **A file made with `O_EXCL`** | Chosen. A killed writer leaves it, so a series skips that number, and removes the remains once they are older than all it keeps |
