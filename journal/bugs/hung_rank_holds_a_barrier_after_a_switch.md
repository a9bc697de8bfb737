# A hung rank held a barrier after a change of mode

Found by an independent test of the fixes. It had been declared dead between two steps in lockstep.

**Cause.** The usher judged it by the present mode.

**Fix.** It goes by the mode and the activity at the death. Taking the mode at the next review failed, since a switch can be quicker than that. A new coordinator still knows only the present mode.

**Test.** `tests/bugs/37-barriers-and-stops/hung_rank_holds_a_barrier_after_a_switch.py`.
