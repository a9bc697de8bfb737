# A restart passed over shards that were never trained

**Found by** an independent test of the adapter. A script with a loop for each shard resumed in its third, and trained 12 of 20 batches.

**Cause.** A restart passed over the loops that the last launch had ended, and knew them only by their numbers.

**Fix.** No loop over own batches is passed over for its number alone. Sparing only scripts with a cursor would still lose shuffled shards.
A hash of the batches would not do either, since `range(n)` stands for other data in each shard.

**Cost.** [A kill in validation](k15_kill_in_validation_trains_the_epoch_twice.md) has the epoch trained twice, as in 0.8.0, unless an edit came first.

**Test.** `restart_from_a_cursor_skips_untrained_shards.py` in tests/bugs. `tests/python/adapter/test_state_own_loops.py` has scripts with no cursor.
