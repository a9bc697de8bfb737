# A relaunch erased weights that another program had assigned

**Found by** an independent test of an unreleased fix for [known_b5_relaunch_keeps_first_weights](known_b5_relaunch_keeps_first_weights.md).

**Cause.** Rank 0 replaced an untrained job's weights if the adapter's list of edits was empty. `Worker.assign` leaves nothing in that list.

**Fix.** That fix is undone. The servers can say only whether any table has changed since a version. The adapter's own records are in a table,
so that does not prove the weights untouched since their declaration.

**Test.** The script of this name.
