Closed by [a schedule that is told](../told-schedules.md).

# A restart with growing batches is refused

**Open.** Found by an independent test of the fixes to the PyTorch adapter. It came with [the refusal of a resized schedule](smaller_batch_misplaces_the_schedule.md).

**Cause:** a `LambdaLR` that multiplies by the batch size gives another rate for the saved step once the batch has grown. So does one that was resized, and a state holds no formula.

**Tried, and undone:** each launch called the formula as `epochs()` began, to see later whether it follows the script's variables. A formula with state of its own then decayed twice, in silence and with no restart.

**Why the refusal stays:** without it, a relaunch with a smaller batch trains at wrong rates in silence. This error changes nothing, and says what to write.

**Tests:** `restart_with_growing_batches_is_refused.py` is open, and `epochs_calls_a_formula_that_has_state.py` guards against that attempt.
