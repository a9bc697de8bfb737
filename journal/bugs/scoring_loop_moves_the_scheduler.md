# A scoring loop moved the scheduler

Found by an independent test of the PyTorch adapter. The rate decayed with each batch that was scored and skipped.

**Cause:** outside `epochs()` a loop assumes the optimizer's scheduler, and checked that only in steps that were not skipped.

**Fix:** a loop over own batches that has had no gradient and no `scheduler.step()` puts an unnamed scheduler back. With a pass or a name the job has the count, so the loop is refused at its end, if the worker has skipped over half a share. [A named count stays](scoring_loop_moves_a_named_schedule.md).

**Test:** `tests/bugs/41-rates/scoring_loop_moves_the_scheduler.py`.
