# A kill in validation has the epoch trained twice

**Found by** its authors, who had noted it as a limit. The restarted rank trains its own batches again, on top of the epoch's edit.

**Cause.** The job does not know which batches a loop over the script's own has had.

**What failed.** We had each worker record the end of such a loop, by its number in the epoch, and had a restart pass over it. That [lost data](restart_from_a_cursor_skips_untrained_shards.md), so we took it back.

**Fix.** A named edit waits for every rank's loops, so its name stands for all that the script has trained before it, in any order. A worker that comes to one records which of its loops have trained.
A restart passes over those while that edit is still ahead of it. Loops that only score, and scripts with cursors, run as before.

**Cost.** A commit for each worker and edit. A script must come to an edit with the same data in each launch. Loops with no edit after them [still begin again](kill_amid_own_batches_trains_them_again.md).

**Test.** `k15_kill_in_validation_trains_the_epoch_twice.py` in tests/bugs, and `test_state_own_loops.py`.
