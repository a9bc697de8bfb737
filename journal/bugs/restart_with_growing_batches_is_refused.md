# A restart with growing batches is refused

**Open.** Found by an independent test of the fixes to the PyTorch adapter. It came with [the refusal of a resized schedule](smaller_batch_misplaces_the_schedule.md).

**Cause:** a `LambdaLR` that multiplies by the batch size gives another rate for the saved step once the batch has grown. So does one that was resized, and a state holds no formula.

**Why the refusal stays:** without it, a relaunch with a smaller batch trains at wrong rates in silence. This error changes nothing, and says what to write.

**Test:** `tests/bugs/41-rates/restart_with_growing_batches_is_refused.py`.
