# A loop from the cursor repeated a step that a slow rank held

It is a case of [a find](loop_from_the_cursor_trains_pending_steps_twice.md) by an independent test of the core.

**Cause.** To avoid [a stall](cursor_after_a_break_waits_for_an_idle_rank.md), the cursor waited only 2 s for a step on its way in lockstep. A slow rank or an outage takes longer.

**Fix.** It waits for that step's fate, within the step's timeout.

**Test.** The script of this name. Its slow rank first pushed only after the read, which no wait can pass, and now pushes after 5 s.
