# The round protocol

## The problem

At the target load, 800 workers push 40 MB three times a second: 96 GB/s, or 1.5 GB/s a shard. A
shard's weights are 37.5 MB. Two things follow, by arithmetic and not by measurement.

- A replicated log of pushes would carry 1.5 GB/s to each of 192 disks. The sum of any number of
  pushes is never larger than the shard, so a log of sums at three rounds a second carries 113 MB/s.
- A step spans all shards. If one shard acknowledged its part and the worker died before reaching the
  next, we could neither keep that part (a dead worker's clock counts whole or not at all) nor drop it
  (it was acknowledged). So a step is a transaction over all shards.

## Options

| Option | Log bytes a replica | A step is atomic | Verdict |
|---|---|---|---|
| Raft for each shard, a push an entry | 1.5 GB/s | No | Fails on both counts |
| The same, with two-phase commit for each step | 1.5 GB/s, and 2,400 transactions a second over 64 shards | Yes | Too many bytes |
| Each shard sums and replicates on its own | 113 to 660 MB/s | No | A worker's death leaves part of a step |
| Rounds: all shards commit one group of steps together | 113 to 660 MB/s | Yes | Built |

Only the last was built; the others fail on paper. Its price is that one shard without a majority
pauses the job, and that an acknowledgement takes a whole round.

## Choices inside it

**Every message is a state, not an event.** A worker's heartbeat lists all its ready steps, a
replica's its highest logged and applied round, a view the whole schedule. Loss, repetition and
reordering then need no code of their own, and a new coordinator learns everything from the next
heartbeat. Bulk data is the exception, since sending 40 MB again on a timer would feed an overload. A
worker sends a small probe down the same connection, and sends the slice again only when a probe that
followed it is answered "missing".

**Instalments are hints.** The first plan tied summing ahead to a round's id, so a round without steps
had to abandon the open one. Now a primary remembers which steps it has summed, and at the seal starts
again unless they are a subset of the manifest. A wrong hint costs time and nothing else, and a join in
the middle of a lockstep clock no longer throws the partial sum away.

**Any replica gives receipts.** A receipt promises nothing, so a replica need not know whether it is
primary. The worker voids receipts when a shard's term changes, and a primary that lacks a slice at the
seal says so. That removed terms from the replica altogether.

**Replicas never talk to etcd.** A restarted replica must catch up to a record read after its restart.
The coordinator does that for it: it sees a new boot id, completes an etcd write begun after that, and
sends the committed version as the replica's floor. Only three processes hold an etcd credential. The
coordinator also forgets that replica's earlier votes at the same moment, which a direct read would not
have done.

**Uncommitted rounds form a tree.** With a chain, a replica that holds an abandoned round with a high
id must decide whether to drop it for an adopted round with a lower one. With a tree it holds both, and
the only rule left is about voting: never for an id below the highest seen.

**One version for each reply, and copy-on-write.** The alternative was a version for each stripe,
so that reads overlap the optimizer. A reply would then hold part of a round, the row cache could not
tell which of the reader's steps it holds, and a checkpoint would need a second mechanism to get one
version. We take a short exclusive lock to apply, and freeze snapshots, checkpoints and a peer's rebuild
the same way, by sharing memory and [copying what changes](rebuilding.md).

**Seats are fixed.** A shard has three seats. Replacing a replica gives its seat to a process with an
empty disk, which is a fault that the protocol must survive anyway. There is no joint consensus.

**A table's id is the hash of its name.** Supplied starting values can then be staged before the table
exists, and commit in the same round as its declaration. Nobody can read the table without them.

**A job starts when a worker first asks to begin.** Until then the horizon is -1, so a mode set after
`connect` but before the first step has boundary 0. It costs one round, once.

**A pass is a queue of item ranges, and claims ride on steps.** A claim of its own would need a round
without steps, which in lockstep doubles the rounds. Each step says how many items it used and how many
it wants in hand, and the ledger tops it up in the same commit.
