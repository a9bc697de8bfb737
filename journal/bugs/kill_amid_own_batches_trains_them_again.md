Closed in 0.10.0: see [stateful-sources.md](../stateful-sources.md).

# A kill amid own batches has them trained again

**Found by** its authors, who had noted it as a limit. A restarted worker with no cursor begins its loop from the first batch.

**Cause.** The job does not know which batches the saved steps had.

**Open.** It could count them, but skipping so many is right only if the restart draws the same order. A loader that shuffles with no seed does not, and then some batches would never be trained, which is worse.
The two scripts make the same calls up to that point. Outside `epochs()`, a restart cannot be told from another day's run either. Only the script can say, by a cursor or a pass.
Comparing hashes of the skipped batches could tell the orders apart in `epochs()`, but not [shards with equal batches](restart_from_a_cursor_skips_untrained_shards.md), so it was not built.
Loops before a named edit of the epoch [are passed over](k15_kill_in_validation_trains_the_epoch_twice.md).

**Test.** `kill_amid_own_batches_trains_them_again.py` in tests/bugs.
