# Moving a replica

A shard must be able to swap a replica for a spare, under load, without a window in which one crash loses an
acknowledged step. How the newcomer gets its copy is in [rebuilding.md](rebuilding.md).

## When the newcomer gets its vote

| option | verdict |
|---|---|
| Seat it at once, as if it were a wiped disk | The protocol tolerates that, but a planned move would leave two copies for as long as the rebuild takes |
| Let it catch up, then swap the seat with a write of its own | The last round may be on the leaver and one other replica only. If that one dies, no seat holds it |
| **Let it follow, and swap in the write that commits a round** | Chosen |

Once the newcomer is within two versions, a round counts as prepared only with a majority of the old holders and
of the new. The swap rides on that round's compare-and-swap, so no moment has one without the other. This is
Raft's joint consensus, shrunk to one round because etcd already orders the writes. The same path serves a dead
replica, and a lone one.

The move's stages are in the commit record, so a new coordinator needs no handover: it derives the seats from the
record. On an empty or small shard under load, a move took 0.18 to 0.32 s in the tests' logs.

## When etcd forgets a move

With the seats in etcd alone, a rollback made the old holders a majority again, and 6 of 18,000 simulated runs
went on from their older data.

| option | verdict |
|---|---|
| Put the move in a round, and let recovery adopt whatever it finds logged | An uncommitted move may be on one replica only. Adopting it lets two disjoint majorities each go on |
| Fence both majorities for as long as a newcomer exists | Safe, but a dead newcomer could block a takeover for the whole of its copying |
| **Copy the seats into the ledger, and fence both only while a move is closing** | Chosen |

Each manifest carries the record's seats if they have changed. A newcomer that has caught up is first marked as
closing, and is seated only by a round that holds that mark, so a majority of the old holders has logged it.
Recovery that finds later seats in the ledger writes them back and starts again; under a closing move it needs
promises from a majority of the old holders and of the new. It costs a move one or two more rounds. With
rollbacks across moves allowed, 8,000 seeds then passed, in which etcd forgot a move 273 times.

## A server serves one shard for life

The first design let a replaced server be wiped and used for any shard. But slices, reads and rounds name no
shard: they go to a node. A peer with an old placement could have sent shard 1's delta to a node that now holds
shard 2, and it would have been applied. Closing that meant a shard number on every message and a safe moment to
delete data. Binding a spare to its shard in etcd, before it is told, needs neither, and no code ever deletes a
replica's files. The price is that a drained server is a spare for its own shard only; for another it needs a new
name.

That still leaned on etcd remembering. The simulator (seed 123198) rolled etcd back, after which a bound spare
was offered a second shard's seat and directed as one of its replicas. The coordinator now ignores a seated
server whose beats name another shard.

## What went wrong on real processes

Replicas send beats only to coordinators that greet them, and greetings went to seats alone. So a replaced
replica fell silent, and a move back to it was refused in some runs. Spares are greeted too.

## Primaries after a restart

A rolling restart leaves each shard's primary wherever the last failover put it. A `rebalance` command would be one
more thing to remember at night, so a primary goes back to its own seat after that replica has been well for 15 s,
one shard every half second. A replica that was demoted for being slow or cut off must restart first, or a bad one
would be tried again for ever.

## Placement that heals

A spare may sit beside another replica of the shard, because two copies in one place beat a missing one. But nothing
undid that. In an outside audit the shard stayed so, with no warning, after the lost replica had returned, and that one
host's power cut later stopped the job.

Refusing such a spare would leave two copies in all, on two hosts, where either host's loss stops the job: worse. A
`rebalance` command has the fault named above. So the planner looks again whenever a shard is whole: if one host or zone
holds a majority, and a spare that has been up for `replace_timeout` lessens that, the stand-in gives way to it. A move
must lessen the crowding by host or by zone and worsen neither, so moves cannot cycle. Until then `status` names the
host. A job that has only one host, as a local cluster does, is not warned.
