Closed in 0.10.0: see [the low-level worker is told](../low-level-worker-is-told.md).

# A stop loses a batch of a loader that goes on

**Open.** Found by an independent test of the core. A loop that `stop_job()` ends loses one batch if the next has a new iterator over the same stream.

**Cause.** The loop draws its next batch before it learns of the stop, and keeps it only for the same iterator.

**Failed.** To ask for the stop first [emptied an epoch](stop_at_last_batch_empties_the_next_epoch.md), and was undone. Only a draw tells whether an iterator has run out. Nor did it help with [a later stop](stop_amid_a_draw_loses_a_loaders_batch.md).

**Rejected.** To ask first, and call `iter()` again if the next loop is empty: that cannot reach a loader inside `enumerate` or a generator, or one whose place is saved for a restart.

**Test.** The script of this name.
