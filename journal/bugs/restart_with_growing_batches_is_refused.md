# A restart with growing batches was refused

Found by an independent test of the fixes to the PyTorch adapter. It came with [the refusal of a resized schedule](smaller_batch_misplaces_the_schedule.md), so no release had it.

**Cause:** a `LambdaLR` that multiplies by the batch size gives another rate for the saved step once the batch has grown. So does one that was resized, and a state holds no formula.

**Fix:** a launch notes what each formula gives as `epochs()` begins, and as the job's state is loaded. If it gives something else by the first loop, it follows the script's variables, and is not compared.

**Wrong guess:** that the two cannot be told apart. The state cannot tell them, but the launch can.

**Limit:** a formula that follows an epoch's variables and was also resized is not refused.

**Tests:** `tests/bugs/41-rates/restart_with_growing_batches_is_refused.py` and `tests/python/adapter/test_loop_relaunch.py`.
