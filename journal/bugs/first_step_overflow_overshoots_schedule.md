# An overflow in a job's first step put the schedule a step ahead

**Found by** an independent test of the fixes for overflows, in a script that does not step its scheduler after one.

**Cause.** The skipped step's batches were taken off the pass by the count of workers as that step began. The first rank had then heard of no other.

**Fix.** They are counted as the next step begins, after the round.

**Test.** `tests/bugs/17-schedules/first_step_overflow_overshoots_schedule.py`.

**In 0.8.0** the code above is gone. The script is back since 0.9.0. Right: an overflowed step counts. [adapter-bugs-loop.md](../adapter-bugs-loop.md) names its test.
