# A repeated assign ran twice after a rollback

**Found by** an independent test of rollbacks.

**How it showed.** An assign timed out and took effect. Three steps, a checkpoint and a rollback to it followed. The repeat then overwrote the three steps.

**Cause.** The client took every write from before the latest rollback for undone.

**Fix.** Each table says which versions' writes it holds: see [the design](../step-fates.md). A repeat takes up the first attempt, and assigns again only the tables that lack it.
It used to assign all of them if one had been dropped. The repeat of an `assign_if` with `live` is now known as such after its worker has rejoined, where it added its values twice.

**Cost.** A table's record grows by about 20 bytes for each of its last 32 restores.

**Tests.** The script, and `tests/python/test_rollback_fates.py`.
