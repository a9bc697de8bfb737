# A way past a bad day

To get rid of a day of wrong labels, the operator had to delete its files, guess which checkpoint came before it, and roll back. Files in a warehouse are seldom theirs to delete.

## Excluding

| option | |
|---|---|
| An argument of `FilePass` | Every worker must be restarted, and a worker with the old script trains the day again |
| Letting `retire` take any file | It names files by the pass's record, which a rollback takes back. A trained file has only a hash there |
| The ledger refuses to take such files | A checkpoint from amid the day has taken them already, so a second rule would be needed for those |
| **The ledger takes them, and sets their items aside** | Chosen. One function runs wherever a pass gains parts: a survey, a restore, the archive. Undoing is the old `Revive` |

The list lies beside the passes, so a rollback leaves it. A restore adds the checkpoint's own: rolling back to another job's checkpoint must not train what that job had kept out.
The price is that an exclusion which was undone comes back with a checkpoint that had it.

Items that a worker holds stay in its share, since it counts its steps by their places there. It sees the part's refusal, as it does for a damaged file.

A path with a typo, or through another link than the workers', would exclude nothing, and the bad day would be trained again. Whether the path exists on the operator's machine proves nothing.
So the ledger keeps the whole paths of its latest 4,096 files, where it kept short names, and refuses a path that has none of them unless the operator says `--unseen`.

At first an exclusion went by path alone. A tester moved the bad day to `bad/`, and it was trained again: the rollback had forgotten its hashes. So each exclusion keeps the hashes of the files that were seen there.

## Listing

Those paths are in each checkpoint's index, so `paceline checkpoints` needs no job and reads no rows. A file counts as trained once any of its items is saved.

## Windows

A `FilePass` takes the `filters` of a `TablePass`, through the same call of pyarrow. They are no part of its fingerprint: files are known by their bytes, so a window may move under one name. A Delta pass goes by a cursor, and its filters must stay.

The pass's queue is shared, though. A loop with a narrow window was handed what a wider one had left, and trained it in silence. It is now refused at that file.
