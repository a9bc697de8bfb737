# A scoring loop moved the scheduler

Found by an independent test of the PyTorch adapter. The rate decayed with each batch that was scored and skipped.

**Cause:** outside `epochs()` a loop assumes the optimizer's scheduler, and checked that only in steps that were not skipped.

**Fix:** a loop over own batches that has had no gradient and no `scheduler.step()` puts an unnamed scheduler back. The job has the count of [a pass](scoring_part_of_a_pass_moves_the_scheduler.md) and of [a named schedule](scoring_loop_moves_a_named_schedule.md), so those took more.

**Test:** `tests/bugs/41-rates/scoring_loop_moves_the_scheduler.py`.
