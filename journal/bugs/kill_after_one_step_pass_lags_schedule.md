# A kill in a pass of one step left the schedule behind

**Found by** an independent test of the PyTorch adapter, in full-batch training.

**Cause.** The adapter saw how a scheduler moves only between two steps of one loop, so the record never foretold a move. A restart made its trial step only in a pass that was under way.

**Fix.** The trial is made in the next pass. To take the move from the pass's end instead [went wrong](short_first_pass_overshoots_schedule.md).

The test then showed that `optimizer.ticket` was `None` after a trial, so a script that waits for each step crashed at every restart. It is now a ticket with nothing to wait for.

**Tests.** `tests/bugs/17-schedules/kill_after_one_step_pass_lags_schedule.py`, and `test_kills_in_passes_of_one_step`.

**In 0.8.0** the code above is gone. The script is back since 0.9.0. Right. [adapter-bugs-loop.md](../adapter-bugs-loop.md) names its test.
