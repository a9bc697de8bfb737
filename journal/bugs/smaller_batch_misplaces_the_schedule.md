# A smaller batch misplaced the schedule

Found by an independent test of the PyTorch adapter. After a relaunch with half the batch, a decay that was sized by its steps jumped back and never ended.

**Cause:** `epochs()` loads a count of steps that had another size. Only the [number of workers](relaunch_with_other_ranks_misplaces_the_schedule.md) was compared.

**Fix:** a scheduler's state lists the sizes of its steps. A launch's first loop is refused if its size is new and the script has also made another schedule: one with other periods, or a `LambdaLR` whose formula does not give the saved rate.
The size alone would not do, since a script whose batches grow by the epoch may restart just where they do.

**Limits:** the periods of a scheduler that is not PyTorch's are not known, nor is the size of own batches that come from no loader. A state of an earlier release is taken once.

**Tests:** `tests/bugs/41-rates/smaller_batch_misplaces_the_schedule.py` and `tests/python/adapter/test_loop_relaunch.py`.
