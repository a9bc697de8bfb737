# A kill in validation had the epoch trained twice

**Found by** its authors, who had noted it as a limit. The restarted rank trained its own batches again, on top of the epoch's edit.

**Cause.** Nothing recorded the end of a loop over own batches.

**Fix.** In `epochs()`, each worker records the end of such a loop, with its number of batches for the schedule and what it changed in `state`. A restart passes over it.
The record goes by rank, or else by name. A worker with neither takes it only if the fleet has one worker and the writer is gone. One with no record is refused if the job has an edit after that loop.

A loop that was left is recorded only at the next edit or whole loop. A `break` looks like an error, and a script that tries again after one would otherwise lose the rest of its batches in a restart.

**Cost.** One read and one commit for each such loop. A restart *within* a loop [still begins it again](kill_amid_own_batches_trains_them_again.md).

**Test.** `k15_kill_in_validation_trains_the_epoch_twice.py` in tests/bugs. `tests/python/adapter/test_state_own_loops.py` has other places, and the random programs draw these kills again.
