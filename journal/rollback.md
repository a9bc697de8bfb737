# Rolling back, and dropping tables

After a bad hour, the only way back was a new job, a restore and a restart of every worker. A rollback in place has to leave
nothing of the undone steps in staged slices, host groups' sums, caches or replicas that were away.

## How to undo

| option | verdict |
|---|---|
| Cut the log back to the checkpoint's version | Versions would fall, and a replica that was away would hold a longer log than its peers |
| Load into shadow tables, then swap | Readers never wait, and a crash half way costs nothing. But it needs twice the memory, and a job that is full could not go back |
| **Ordinary rounds that clear the tables and upload the checkpoint** | Chosen. It is the restore that we had. A replica that was away replays it like any round |

Only the last was built. Its price is that a command which dies half way leaves the job waiting until it is run again.
So all that can be refused is refused first: the command reads every byte, and the ledger compares the size with the shards' room.

Slices, sums and caches all belong to a member, and the code that discards them at a death was well tested. So
the first round declares every member dead, and no new epoch has to be checked anywhere. Uploads belong to no member, and are
refused by the version at which they were made.

Clocks rise, but the one that ages rows must fall with the rows. It was already kept apart, as a count of the clocks that trained.

Workers' commands wait for the end. The simulator found that the upload of a waiting declaration could then hold the staging memory which the rollback
needed, so primaries put such uploads off.

## Cursors

A worker's record holds both its cursor, which must go back, and the fate of its last steps, which must not. And the checkpoint may have
the cursor only in its archive, which the ledger cannot read. So the first command's outcome lists the ledger's names, and the
last command brings their cursors.

In between, a cursor is empty. A worker that read it after a dropped step would have begun its data again. So workers take no
view until the rollback has ended, and then see it all at once.

A loop over a sequence goes back by itself. Iterating anything else a second time is unsafe: a progress bar around a generator goes on
where it was, and skipping to the old position would discard new data. A loop cannot go back into an earlier pass either, since its body maps items
to another day's data. Raising there would end a whole fleet for the usual case of leaving a bad day out, so the command lists such passes instead.

## Dropping

A staged slice was checked against a table that may be gone, or back in another shape, when its round is applied.

| option | verdict |
|---|---|
| Drop at a clock boundary, as for a rate | Loses no step, but one idle worker in lockstep blocks the drop for ever |
| Strip the table from staged slices | After a failover, one shard could take what the others had stripped |
| Let the coordinator refuse by the step's list of tables | Trusts the client with the replicas' lives |
| **Primaries discard all that is staged, and check it again when it is resent** | Chosen. It costs one abandoned round |

A primary may seal before it has heard of the drop, so the manifest names the last drop's version.

The simulator's first 3,144 seeds with drops had 17 in which a step outlived its table. A step that came back from a
host group's steward was stamped with the version of that moment, not of its push. Reading that code showed that a steward could also sum two shapes.

## Speed

[Checkpoints](figures-up-to-0.9.0.md#checkpoints-and-rollbacks) has the times. At first, workers waited up to 1.3 s longer than the command
took, because a read that had been turned away backs off. It is now sent again when the view shows the end.

## Ten times the rows

A rollback of narrow rows took far more than ten times as long at ten times the rows. A profile showed no quadratic step: nearly all of it is adding keys to an index that
has outgrown the cache. Keys are now added in batches, right after they are looked up. With rows of one float on one replica with a disk, two runs each on a machine whose load
varied from 50 to 80, so that the pairs are only roughly comparable:

| Rows | Release 0.2.0 | Now |
|---|---|---|
| 6 million | 3.1, 3.3 s | 1.1, 0.8 s |
| 60 million | 41, 46 s | 12, 14 s |

It still grows faster than the rows. Sizing the index beforehand would spare its regrowth, a quarter of the server's time in that profile, and was not built.

## Later notes

*The code that this describes is in commit 9320f38 only. It was never released.*

From 10 to 100 million rows, one run gave 37 times the server's CPU, so we looked again. The table had [lost its huge pages](huge-pages.md#holes). With that mended, three rollbacks
took 1.1, 1.9 and 1.9 s of CPU at 10 million rows, and 35, 31 and 26 s at 100 million. Before, they had taken 1.2, 1.7 and 1.6 s, and 29, 31 and 38 s. The machine's load went from 85 to
between 130 and 200 meanwhile, so we cannot show a gain in time, which is what we had expected. Loading the same rows for the first time takes 2.5 and about 30 s. So the small rollback
is the odd one: it reuses memory that the pool has kept.
