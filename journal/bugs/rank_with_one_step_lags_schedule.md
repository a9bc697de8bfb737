# A rank with one step of a first pass stays a step behind

Found by comparing random short passes with DDP. **It is open.**

**Cause.** A worker learns how its scheduler moves between two of its steps. With one batch of a pass of two steps, it does not go to the pass's end.

**Not fixed.** To learn that at the loop's end [put other schedules ahead](short_first_pass_overshoots_schedule.md), so it is done only with `workers=`.

**Test.** `tests/bugs/17-schedules/rank_with_one_step_lags_schedule.py`.
