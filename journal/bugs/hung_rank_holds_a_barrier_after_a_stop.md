# A hung rank holds a barrier after a stop

Found by an independent test of the fixes. It had been declared dead between two steps in lockstep. It is open, and 0.8.0 has it too.

**Cause.** The stop changes its activity, which both it and the usher take for a sign that its code has gone on.

**Tried.** Ignoring that change in the usher alone did nothing. Ignoring it in the client too would give up a slow rank whose loop the stop has ended, so the client must first tell whether its code has heard of the stop.

**Test.** `tests/bugs/37-barriers-and-stops/hung_rank_holds_a_barrier_after_a_stop.py`.
