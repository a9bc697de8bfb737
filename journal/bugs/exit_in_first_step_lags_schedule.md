# An exit within the first step left the schedule a step behind

**Found by** an independent test of the PyTorch adapter, which compared each item's rate with PyTorch's.

**Cause.** The exit came between the first `optimizer.step()` and `scheduler.step()`. The loop's end recorded that the scheduler had stood still, so the restart made no trial step.

**Fix.** A loop that ends early records that only once a second step has shown it.

**Test.** `tests/bugs/17-schedules/exit_in_first_step_lags_schedule.py`.

**In 0.8.0** the code above is gone. The script is back since 0.9.0. Right: how a script ends plays no part. [adapter-bugs-loop.md](../adapter-bugs-loop.md) names its test.
