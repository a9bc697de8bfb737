# A rank with no batch misses the last step's overflow

It is what is left of [overflow_at_end_of_pass_moves_schedule](overflow_at_end_of_pass_moves_schedule.md). **It is open.**

**Cause:** a rank that gets no batch in a pass's last step is put at the pass's end, and the others follow the highest position. Its script did not run for that step,
so it cannot know that the scheduler would have stood still.

**Not fixed:** it would have to wait for the end of another rank's loop, and ranks outside `epochs()` have no barrier there. To stay behind instead would be wrong for
a script that always steps its scheduler.

**Test:** `tests/bugs/17-schedules/idle_rank_misses_overflow.py`.
