# An exit after a dropped step put the schedule ahead

**Found by** an independent test of the PyTorch adapter, which compared each item's rate with PyTorch's.

**Cause.** Only the next step took a scheduler back over dropped steps. A loop that ended first saved its position with them in it.

**Fix.** The loop's end takes it back too. One that ends early saves no such position unless its latest step is saved, since each saved step brings its own record.

**Test.** `tests/bugs/17-schedules/exit_after_dropped_step_moves_schedule.py`.

**In 0.8.0** the code above is gone. The script is back since 0.9.0. Right: how a script ends plays no part. [adapter-bugs-loop.md](../adapter-bugs-loop.md) names its test.
