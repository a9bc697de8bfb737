# Resharding a running job

More shards used to mean a checkpoint, a new job, a restore and a restart of every worker. Nothing stopped the old job meanwhile, so
a step that it acknowledged after the checkpoint was lost. The goal is a move with no restart, a pause of under 2 s for 2 GB of tables,
and 90% goodput throughout.

**This is not in release 0.8.0.** It was built as described here, and passed [its trials](#trials). But it changes the protocol and every client, and was ready too late
for an outside fault test, its mutants and a run of the whole test suite. To change the shard count, [restore a checkpoint](../docs/checkpoints.md#restoring) into a new job.

## Where the rows go

| Option | Verdict |
|---|---|
| Split and merge shards inside the job | A round commits on a majority of every shard. While the count changes, recovery would have to judge two layouts, old disks included. Too risky |
| Many fixed shards, moved between servers | Moves exist already, but each step and each round cost messages for every shard, so small jobs would pay for it |
| Replay the old job's rounds in the new one | The shortest pause. But whitened rows, admission and `max_rows` depend on the shard count, so the replay would not give what was acknowledged |
| **Copy rows into a successor, and fence the old job** | Chosen. Checkpoints and restores already move rows between any two counts. Each job recovers by itself, as before |

## How steps are held

| Option | Verdict |
|---|---|
| Stop the old coordinators | A standby, a supervisor or `up` would start the job again |
| End every membership, as a rollback does | Written first, and removed before it ran. It drops the steps that are pushed and unsaved, and the client keeps quiet about those, since a rollback would have undone them anyway. A reshard would not, so they would be lost without a word |
| Freeze the horizon, and let the workers run up to it | Loses nothing, but the slowest worker sets the pause, and an idle one never arrives |
| **Seal nothing that changes the job** | Chosen. To a worker it is an outage: it keeps its place and its steps, and the time does not count against it |

During a hold, rounds carry only checkpoints, snapshots and the stages below. Steps, joins, departures and other commands wait.
Departures wait because one can evict rows from a full shard, and the ledger forgets nobody because its archive is a table.

The mode's bound stands still too, or a worker could see a horizon that the copy lacks.

## The protocol

| | Where | What commits |
|---|---|---|
| 1 | Successor | Images of the job's shards, and then their changes, until a copy gets no shorter. A successor is closed from its first round on |
| 2 | Old job | `HOLD` names the successor. Its version names the hold, and it lapses unless it is renewed |
| 3 | Successor | The last changes, and then the old ledger, whole. It notes the hold |
| 4 | Old job | `FENCE`, which is refused unless that very hold still stands. Nothing lifts it |
| 5 | Successor | A round that opens it, once the old coordinator says that the noted hold is fenced |

*The two never both acknowledge a step.* The old job commits none from 2 on, and the successor none before 5, which follows 4. `FENCE`, `RESUME` and the lapse are ordered by one log,
so exactly one of them ends a hold. A key in etcd could have decided instead, but the two may have different etcds, and one may be emptied.

*The successor has every acknowledged step.* Its last images were taken under the hold that it notes, and a hold that has ended never comes back.
A command that begins again empties the successor and clears that note. If a rival does so just before 4, neither job runs until the copy has been made again from the fenced one.

*A killed command leaves one job running.* Before 4 the hold lapses, and after it the old coordinator does the rest. In the first version the command sent 5 itself.
One of 44 random kills fell between the two, and left neither running. That version also paused for the whole copy, 0.5 to 1.1 s for 200 MB, and its workers had to be restarted.

## How clients follow

| Option | Verdict |
|---|---|
| End every membership, and rejoin as after a death | It drops a window of batches for each worker, and a pending command could run twice |
| A new session in each client, with versions translated | Conditions, caches and the adapter's records all hold versions |
| **Make it a failover** | Chosen. The successor inherits sessions, clocks, shares and outcomes, so exactly-once needs nothing new |

The successor is a later **edition** of the job. It has the same secret, greets under the first edition's id, and counts versions and generations from above the old ones.
Its own id and node names keep disks and processes apart. A client that sees the fence takes nothing else from that view, and calls the new coordinators. At their first answer it
cuts its kept slices for the new count, and plans its reads again. One that missed the fence, and finds no coordinator, reads its job file again.

Uploads are still cut for the job file's count first. Otherwise the repeat of a call that timed out in the hold would have another fingerprint, and could be applied twice.

We first meant to let open snapshots be lost. But the adapter holds one throughout a validation, so a script would have failed. Their reads now go on to the old servers.

## The short pause

| Option for the last changes | Verdict |
|---|---|
| Compare a second checkpoint with the first, as a series does | It reads every row during the hold |
| A follower's listing of changed rows | It has weights only: no optimizer state or admission counts |
| **The rows that a frozen image has had to keep** | Chosen. A replica keeps the old contents of each row that changes while it lends an image, so it knows which have changed |

Erasing a row moves another into its slot, so removals are applied before writes. Dense tables and admission counts are sent whole each time, so a job that is mostly
those pauses for most of a copy. If a table is declared, loaded, altered or dropped meanwhile, the copy starts again, under the hold if that has begun.

## Trials

A sixth of the simulator's seeds may end with a reshard, while servers of both jobs are killed or paused and the command is killed. Of the first 4,000 seeds, 467 did, and broke no promise.
The reference model cannot follow `max_rows` across a move, so only a test of the model covers that. It compares a copy that was kept up by changes with a whole one, for every kind of table.
On real processes, one bug showed: a snapshot's read carried the successor's version, which the old servers refused.

One run moved 2 GB of sparse rows from 2 shards to 3, with one replica each in memory, on a machine with a load of over 200. Four workers each pushed 2,000 random rows every 50 ms.
It took about 12 s. The longest pause was 0.50 s, goodput was 85% against the goal of 90%, and every row was right afterwards. Three replicas on disk were not timed.
