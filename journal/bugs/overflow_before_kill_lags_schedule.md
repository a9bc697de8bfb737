# A kill right after an overflow left the schedule a step behind

**Found by** an independent test of the PyTorch adapter, with kills at random points.

**Cause.** A skipped step saved its batch, but no record of the schedule. Only the next step's beginning mended that.

**Fix.** Such a step pushes where the scheduler stood. A restart or a rollback that finds nothing later makes a trial step, which looks like an overflow to the script's
`GradScaler`. The script then steps its scheduler or does not, the scale is put back, and the batch comes again.

**Wrong guess.** To record a move with every skipped step would be wrong for the many scripts that step their scheduler only if the scale has not fallen.

**What is left** is part of [kill_at_change_of_scheduler_lags](kill_at_change_of_scheduler_lags.md).

**Tests.** `tests/bugs/17-schedules/overflow_before_kill_lags_schedule.py`, `tests/python/test_torch_interrupted_schedules.py` and `test_torch_overflow.py`.

**In 0.8.0** the code above is gone. The script is back since 0.9.0. Right: an overflowed step counts. [adapter-bugs-loop.md](../adapter-bugs-loop.md) names its test.
