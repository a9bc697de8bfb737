# An overflow in a pass's last step moved the schedule

Found by an independent test of [the shared overflow](known_b6_overflow_drops_one_worker.md), in a script that does not step its scheduler after one.

**Cause:** a worker that had not overflowed had pushed the record of a step. No next step came to mend it, and a loop's end only ever raised the record.

**Fix:** the loop's end lowers it too, if the scheduler stood still for an overflow.

**Test:** `tests/bugs/17-schedules/overflow_at_end_of_pass_moves_schedule.py`.

**In 0.8.0** the code above is gone. The script is back since 0.9.0. Right: an overflowed step counts. [adapter-bugs-loop.md](../adapter-bugs-loop.md) names its test.
