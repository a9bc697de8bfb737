# A restart between two passes stepped a daily scheduler once too often

Found by an independent test of the PyTorch adapter. The rate was a tenth from then on.

**Cause:** the record of a finished loop counts the step that usually follows it, and the restarted script made that step too.

**Fix:** a script that comes by the finished pass is put at the position that was reached, and makes its own steps. Only one that
does not come by takes the expected step. Dropping that step altogether would leave a named schedule that steps once a day
standing still. The test of every point also showed that a kill after a schedule's very first step lost that step. It is now made
up as soon as the scheduler is seen to move, so one batch is still trained at the first rate.

**Tests:** `tests/bugs/17-schedules/restart_between_passes_steps_scheduler.py`, and
`tests/python/test_torch_interrupted_schedules.py`.

**In 0.8.0** the code above is gone. The script is back since 0.9.0. Refused outside `epochs()`, and right with `scheduler=[]`. [adapter-bugs-loop.md](../adapter-bugs-loop.md) names its test.
