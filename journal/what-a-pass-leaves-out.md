# What a pass leaves out, and what it keeps out

An independent test of 0.10.0 found that the recipe for a bad day kept that day in the model, or brought it back, in seven ways, and that passes lost rows in four. All were silent.
Most had one cause: what a file was known by depended on its partition, on the loop's `columns=` and `filters=`, or on the spelling of its path.

## A file that moves to another partition

With `columns=` leaving out the key, 0.10.0 took known bytes in another partition for a move, unless the window showed a twin. It dropped such a file with a line in `events`, and paid 40 bytes of the pass's record for each file.

| option | |
|---|---|
| Look for twins in the whole folder | An equal file that follows a deleted one is still dropped, and the record is still full at 180,000 files |
| Call it new, as the manual does | The least code. But a pipeline that moves trained files to `state=done` works in 0.10.0, and would then train everything twice in silence |
| **Set it aside** | Chosen. Nothing can tell the two cases apart, so the operator is asked. The hash of the bytes alone takes the word that text has for its opening, and so no room |

So a file's hash depends on no option. It cost a warning for each such move, and one more read of every file under an unread key after the upgrade, since stamps no longer cover those keys.
The first version also set aside a file that moved while it was half trained, so `admit` trained its first rows twice. A tester showed that, and such a part now goes on from its new path.

## Keys of an exclusion

An exclusion now also keeps the hash of the bytes alone, so an equal file in another partition is excluded too, and `events` names it. A file with no rows has no such key: Spark writes the same empty file into many partitions.
A Delta file goes by its partitions and its name. The first design had the client send the table's id, but every stored record has that name already, so exclusions of 0.10.0 learn it too.

Release 0.9.0 kept only the end of each path. Matching by that end would take `other/day=1` for `clicks/day=1`, and filling in paths at a listing would read 4,096 files again. So the end is tried below the given path and each folder above it, and counts if the pass has that path's hash.

## Checkpoints

The job kept the last 4,096 files that it had taken in, and a survey runs 8,192 ahead. Files that await their turn no longer count. Older ones leave their folders behind, so a checkpoint that is 4,096 files past a bad day still knows it.

A rollback is refused if the checkpoint has trained what the job excludes. Only naming it would let a script go on with the bad day. Refusing always would bar every checkpoint of a job that excluded a half-trained file months ago and went on.
So it is named and allowed if the checkpoint has that exclusion itself, and the job's model holds the rows too. The way past a refusal is `exclude --undo`, and no new flag.

What is left: a single file that is older than the latest 4,096 can be excluded only with `--unseen`, and no checkpoint is checked for it. Parquet that 0.10.0 took is known only with its partition, until a loop has read it again.

## Text under a slow clock

Text that seemed a day old was taken with no rest. Resting always would add ten seconds to every first loop. The time of change is by the same clock as the time of writing, so ten seconds between them prove a rest, and other old text now rests once.
A first version waited within the first read. That counted against the loop's timeout, also for workers that waited on the claim.
