# Resharding a running job

More shards used to mean a checkpoint, a new job and a restart of every worker, and a step that the old job saved after the checkpoint was lost.
The goal is a move with no restart, a pause of under 2 s for 2 GB of tables, and 90% goodput throughout.

## Where the rows go

| Option | Verdict |
|---|---|
| Split and merge shards in place | Recovery would have to judge two layouts at once, old disks included |
| Many fixed shards, moved between servers | Each step and round costs messages for every shard, so small jobs would pay |
| Replay the old rounds on the new shards | Whitening, admission and `max_rows` depend on the shard count, so it would not give what was acknowledged |
| A successor job, which the command fills | Built once and not released: a pause of 0.5 s and 85% goodput, with one replica in memory. It needs a second key in etcd, which the hosts' healing does not cover. Credentials name the old coordinators, and every byte passes through the command |
| **New servers under the same coordinators, log and commit record** | Chosen. The record's slot map is the one owner of the layout, so one swap moves the job, and a generation has one layout |

## How it is safe

- **A copy is a true state of the job,** at a logged version, with its ledger. To recovery, a new server is a replica with an old disk. The first copy is installed as a snapshot, and each later one is one log record.
- **The hold is only in the coordinator's memory.** It seals nothing, and any other round ends it. A dead coordinator or command therefore leaves nothing to undo.
- **The fence is logged on a majority of each old shard, and never committed.** It follows the last copy directly, once every new server has that on disk. Whoever finds it can only name the new layout, even if etcd has forgotten the move.
- **An abandoned layout's number is burnt,** or a late command could move the job onto servers that are being deleted.
- **Clients take the move as a failover of every shard.** They cut the steps that they keep again, and plan their reads again. They need no count of shards from the job file.

Old replicas keep the set of keys written since the last copy. Comparing two frozen images instead would read every row in the pause.
Snapshots are not copied, since each could double the bytes. Their readers keep the old servers' addresses.

## Figures

`benchmarks/reshard 200` moves 200 MB between 2 and 3 shards of three replicas on disk, under four workers with steps of 100 ms. These are three moves, on 32 cores that other work kept overloaded.

| | Move, s | Longest gap between saves, s | Goodput |
|---|---|---|---|
| At first | 2.5 to 3.4 | 0.49 to 0.61 | 78 to 85% |
| As released | 1.5 to 2.9 | 0.17 to 0.24, against 0.14 to 0.16 before the move | 85 to 88% |

So goodput misses the goal there. 2 GB has not been timed.

## What failed

- A new server could ask for a copy just before its source had applied that version. It asked again only after 250 ms, which made up half of a pause of 0.5 to 0.6 s. The source now keeps the request.
- Two commands at once deleted each other's folders. The second is now refused.

## At full size

On 115 machines a reshard all but stopped the job for 21 s. The last copy took 9 s, since nearly every row had changed. The rest was [the steps that it had held](bugs/kept_steps_go_alone_in_float32.md).
The copies could also [cause false failovers](bugs/reshard_copies_cause_false_failovers.md), and we expected pacing to end those. In the simulator one shard goes to eight, on links of 20 kB/s:

| a new server rests, for each second of fetching | first copy, s | steps a second meanwhile, of 35.4 |
|---|---|---|
| Not at all | 7.0 | 27.4 |
| **1 s** | 12.4 | 31.3 |
| 3 s | 18.8 | 32.9 |

We first rested in proportion to the new servers that share a source. That counts the sharing twice, since it has slowed the fetching already: a copy to four shards took 13 s and not 3. A longer copy also makes the last one larger.
Pacing did not end the failovers. Some come in the last copy, which must not be paced, since the job waits for it.

## Limits

Dense tables and admission's counts go whole in each copy, and so in the pause. If the changes do not fit in memory, the last copy is whole, and the job waits for it.
A client cuts its kept steps under its own lock.

The simulator draws reshards from seed 3,000,000,000 on. The simulator has no followers, and reads no snapshot across a move: `tests/python/test_reshard.py` does.
