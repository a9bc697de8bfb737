# An `assign` of over 32 MiB was not atomic

**Found by** a review of the documented limits. Readers and checkpoints saw some of the rows, and a kill left it so.

**Cause.** The client cut it into commands of 32 MiB.

**Fix.** It is one command, with a push's limit of 1 GiB. A larger one is refused before anything is sent, and the message says to make several calls.
Keeping more than that aside on the replicas until a last command would need a second copy of the table in logs and snapshots, and was not built.

**Cost.** The client holds a copy of all the values, and the round is as large as they are.

**Test.** `test_a_large_assign_shows_all_at_once`.
