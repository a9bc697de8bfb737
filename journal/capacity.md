# A shard that fills up

Ad tables grow for ever, and a shard's replicas hold the same rows. So without a limit all three run out of memory
in the same round, and again when they replay it.

| where to refuse | verdict |
|---|---|
| When a round is applied, by skipping new rows | Every replica would need the same limit, and an acknowledged push would be lost in silence |
| By pausing the shard | The whole job stops, though training on the rows that exist needs no memory |
| **When a slice is staged** | Chosen. Nothing is promised yet, and only the primary decides |

Looking keys up costs about as much as summing them, so the primary does it only for a slice that could pass the
limit at four times its size. Slices in flight are not added up: with skewed keys they mostly name the same new
rows, and a false refusal costs a worker its steps. They land in the half of memory that tables may not use.

A shard's memory limit is its smallest replica's, so that none is killed. Its disk limit is what a majority has,
because one full disk is a fault that the shard is meant to survive, and it should not make workers fail.

The half of memory comes from arithmetic: a snapshot can keep a second copy of every row alive.

The disk limit was first a fifth, for two snapshots and a log of three times the tables. Its first run on small
file systems showed two mistakes. New rows were refused at the limit, and training the old ones then filled the disk:

| disk | what happened | why |
|---|---|---|
| 700 MB for each replica | Two of three exited, with 120 MB of tables | Staggering lets a log reach 4.3 times the tables, and it grows on while the snapshot is written |
| 1,500 MB for six replicas and etcd | All six exited, and two etcd members | Each replica counted all the free space as its own |

Now free space is divided among the servers that share it, and the log shrinks to fit, down to about the size of
the tables. So the limit could rise to a quarter. That assumes that a snapshot is written no slower than the log.
Making a replica skip rounds while its log is full would need no such assumption, but a primary cannot skip, so it
was not built. `SmallDisk` in `tests/cluster` runs both cases, and a disk that something else fills.

A refusal first ended the worker's connection. But the worker cannot simply forget the step either: an earlier primary
may have taken it, and a round that holds it may still commit. So the worker leaves, which makes the ledger settle
the step one way or the other, and its next step rejoins. That is the path of a death, and needed no new message.

## A restore is measured once

A rollback used to be judged twice: by the checkpoint's bytes before it erased the tables, and by each primary's memory as the rows
arrived. A row of one float takes 12 bytes in a file and 20 in memory, so the first test passed, the second failed, and the job was empty.
Making the two agree would not do, since a primary may not yet have applied the erasure when the first rows come. Now the command works out
the memory of the fullest shard, the ledger judges that, and primaries refuse nothing until the restore ends. The estimate takes the index's
mean size, which is off by less than 2 bytes a row; the other half of memory absorbs that.

A first expiry may pass the limit by a sixteenth. A strict limit would deny a full shard the one change that frees it.

## A full shard must age

Rows aged only in clocks that trained, and a full shard refuses every step with a new key. Evicting the oldest rows early would free it at once, but
would turn `expire_after` into a hint. So refused steps age rows as if they had trained. Two guards keep that from costing rows for nothing. The primary says
whether expiry could make the room at all. And a clock passes only when one worker is refused twice, so a fleet of 800 ages rows no faster than one worker.
Nor need it [keep its name](bugs/full_shard_ignores_new_names.md).
They first moved the clock of all tables, and [now cost only one its rows](bugs/refused_steps_expire_another_table.md).

## Changing an expiry

It copied and rehashed the table within a round: the longest step on another table was 16 s at 20 million rows. Now the table keeps two clocks, before which a stamp is dead,
or counts as renewed, and that step took 0.03 s. Images get the stamps that the copy would have written. A first expiry still moves the rows to wider pages, without
rehashing: 0.4 s at 30 million rows of one float. Stamps in an array of their own would spare that, and cost every push a cache miss for each row.
