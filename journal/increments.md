# Increments, and checkpoints that share rows

A daily export of a large model is mostly yesterday's rows. Someone has to know which have changed, and which have gone.

| Who knows | For | Against |
|---|---|---|
| The servers: a version in each row, and tombstones | Only changes leave the servers, and only the last file is needed | 4 more bytes a row in every stored format. Tombstones must be bounded, and past that bound, after a rollback or in another job, the answer is "everything". A base from 0.1.0 has no stamps to compare with |
| Each export: a hash of every row | Needs only the last file | 16 bytes for each row of the model in every increment, a fifth of a full export at width 16 |
| **The command: it compares with the earlier files** | Right by construction, whatever happened to the job. No new state on the servers. Works from checkpoints too | Reads the whole model each time, holds a hash of each row, and needs the earlier files |

Only the last was built. Dropping tables and rolling back were being added at the same time, and it needed nothing from either.
[Serving](figures-up-to-0.9.0.md#followers-and-increments) has its cost. It saves room and shipping, not the command's time; a server that needs changes within seconds has the
[follower](followers.md).

## Naming a state by its contents

An export's checksum is a sum over all weights of its version, in any order, and an increment carries that of the whole model, not of its own rows.
So a full export, a merged one and the end of a chain have the same mark, and the next increment fits any of them. And loading ends with one
comparison that proves the chain equal to a full export, which also catches a flipped bit, as safetensors alone does not.

## Series

| Option | Verdict |
|---|---|
| Share whole 1 MB pieces by their hash | A piece has thousands of rows, so scattered training changes every piece. Replicas also order their rows differently |
| Refer to the older checkpoint's folder | Removing or copying one folder breaks another |
| **Layers of changed rows, on hard links** | Chosen. Each folder stands alone, and `--keep` removes folders as before |

The comparison runs after the whole checkpoint is written, one shard at a time. Comparing while the pieces arrive would spare that write, but
shards arrive in turns, so it would hold the hashes of all shards at once, and keep the replicas' images frozen for longer. Afterwards, any
failure just leaves the whole file in place. It also reads every byte of the earlier files, so damage in a shared layer ends at the next checkpoint.

## Memory for narrow rows

A hash map from key to hash took up to 58 bytes a row while it grew, and a row of one float is 12 bytes in a file. The comparison then held the newer keys, to
find the removed ones, and then one hash for each older row, each in a flat array that is up to eight ninths full. That cost one more pass over both versions. With 30 million
such rows, 567 MB on the server, of which 5% changed, an increment took 336 MB and 28 s, against 1,653 MB and 29 s: one run each, on a busy machine.
Spilling to disk would bound the memory altogether, and was not built.

## Fewer passes

One changed row of a 2 GB table took three times as long as a full export. The comparison made five passes, and built a set of all keys that was
rehashed at each eighth of growth. It now files the older rows' hashes, ticks off those that the newer version has, and keeps a bit for each row
that says whether to write it. Rows that are not ticked off, and whose keys are not among the changed ones, are the removed ones. That is four passes, and
the set of keys is as large as the change.

`benchmarks/increments.py`, old and new in turn on a busy machine, in seconds:

| | full export | increment before | increment now |
|---|---|---|---|
| One row of 2 GB, three runs | 5.7 to 11.7 | 19.1, 24.5, 21.1 | 11.7, 19.5, 14.8 |
| One row of 0.2 GB | 0.5 | 1.1 | 0.6 |
| 5% of 2 GB | 7.4 to 8.5 | 23.2 | 18.4 |
| All of 0.2 GB | 0.6 to 0.7 | 2.2 | 2.6 |

The last also took 74 MB against 52. A series' checkpoint takes as long as before. Half of the remaining time was waits for the hash cells, although
each was prefetched. Fetching two cache lines for each of 64 rows at a time then took 18.5 s to 13.9, in one run each beside full exports of 9.2 and 11.2 s.

So an increment still costs what the model weighs, and not what has changed. Only the first option above, a version in each row on the servers, would change that.
