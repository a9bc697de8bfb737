# A loop from the cursor repeats a step that a slow rank holds

**Open.** It is what remains of [a find](loop_from_the_cursor_trains_pending_steps_twice.md) by an independent test of the core.

**Cause.** In lockstep with other workers, the cursor waits only 2 s for a step on its way. A slow rank or an outage can take longer.

**Failed.** To wait for good [stalled sound scripts](cursor_after_a_break_waits_for_an_idle_rank.md). A worker cannot tell a slow rank from one that waits for it outside Paceline.

**Test.** The script of this name.
