# A kill in validation has the epoch trained twice

**Found by** its authors, who had noted it as a limit. The restarted rank trains its own batches again, on top of the epoch's edit.

**Cause.** The job does not know which batches a loop over the script's own has had.

**Open.** We had each worker record the end of such a loop, by its number in the epoch, and had a restart pass over it. That [lost data](restart_from_a_cursor_skips_untrained_shards.md), so we took it back.
Only the script can say which batches a loop has, by a cursor or a pass.

**Test.** `k15_kill_in_validation_trains_the_epoch_twice.py` in tests/bugs.
