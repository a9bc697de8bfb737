Closed by [a schedule that is told](../told-schedules.md).

# A bound `scheduler.step` is refused

A lead from an independent test of the clients. A script that takes `advance = scheduler.step` above its first loop is refused after its first step. The error says what to write. **Open.**

**Cause:** the first loop overrides the scheduler's `step()`, and a method that is bound already misses that. Left alone, it would [double the schedule](bound_scheduler_step_doubles_the_schedule.md).

**Weighed:** to override each scheduler as it is made would change all schedulers of the process, also those of plain optimizers. To undo the call afterwards would also undo a rate that the script has set by hand in that step, which must be refused. And the call may raise first, as past the end of a `OneCycleLR`.

**Test:** `tests/bugs/41-rates/bound_scheduler_step_is_refused.py`.
