# A cursor after a `break` waited for an idle rank

**Found by** an independent test of [the fix to cursors](loop_from_the_cursor_trains_pending_steps_twice.md), which caused it. Ranks in lockstep left their loops a step apart and logged their cursors. The later one stalled until the other was declared dead.

**Cause.** The read waited for a clock that the other rank would never push.

**Fix.** In lockstep with other live workers, it waits 2 s at most and raises no timeout. It then gives the saved cursor, as 0.8.0 did at once, and says so on standard error.

**Rejected.** To wait nowhere, or not at all in lockstep: a healthy fleet's loops from the cursor would train batches twice again.

**Cost.** Such a read takes 2 s, and [part of the old bug](loop_from_the_cursor_repeats_a_step_that_a_slow_rank_holds.md) is open again.

**Test.** The script of this name.
