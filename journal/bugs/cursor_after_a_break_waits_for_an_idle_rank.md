Closed in 0.10.0: see [the low-level worker is told](../low-level-worker-is-told.md).

# A cursor after a `break` waits for an idle rank

**Open.** Found by an independent test of [the fix to cursors](loop_from_the_cursor_trains_pending_steps_twice.md), which caused it. Ranks in lockstep leave their loops a step apart and log their cursors. The later one stalls until the other is declared dead.

**Cause.** The read waits for a clock that the other rank will never push.

**Failed.** To wait 2 s at most [trained a batch twice](loop_from_the_cursor_repeats_a_step_that_a_slow_rank_holds.md) beside a slow rank. A worker cannot tell that from one that waits for it elsewhere, and a stall is the lesser harm.

**Test.** The script of this name.
