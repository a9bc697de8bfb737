# A load or an edit of over 1 GiB was not whole

**Found by** the developers.

**Cause.** An assignment held 1 GiB, so the adapter wrote more in several. New loops waited for the last, but a running loop, an export, a checkpoint or a follower
could see part of it, and a kill left half.

**Fix.** A conditional assignment may be of any size. The client claims the right to send pieces, and each takes a round, in which the shards put it by, unseen.
The round of the last applies them all, if the condition still holds. Snapshots and rebuilds carry held pieces, and checkpoints leave them out. They are discarded
if their sender dies or is silent for two minutes, or a table is dropped or changed. One session sends at a time, so ranks with the same weights upload them once.

| Considered | Why not |
|---|---|
| Refuse it | A trained job with a large table could never load its best weights again |
| One round for all of it | A shard's part may pass any limit on a message, and the job would stand still while it travels |
| Hide the tables, as a load of starting rows does | After a kill the old weights are gone, and the new ones are not there |

**Cost.** The servers need room for the values beside the tables, and refuse the whole if they lack it. Reads wait while it is applied. The worker joins a table's rows into one array.

**Tests.** `test_no_version_has_part_of_a_large_load` in `tests/python/test_torch_edits.py`, at the real size; `LargeAssignment.*` and `Pieces.*`.
