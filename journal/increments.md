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

A hash map from key to hash took up to 58 bytes a row while it grew, and a row of one float is 12 bytes in a file. The comparison now holds the newer keys, to
find the removed ones, and then one hash for each older row, each in a flat array that is up to eight ninths full. That costs one more pass over both versions. With 30 million
such rows, 567 MB on the server, of which 5% changed, an increment took 336 MB and 28 s, against 1,653 MB and 29 s: one run each, on a busy machine.
Spilling to disk would bound the memory altogether, and was not built.
