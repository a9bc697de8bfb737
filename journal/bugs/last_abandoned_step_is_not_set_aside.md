# The last abandoned step was not set aside

**Found by** an independent test of recovery. A disk that was one step ahead discarded that step.

**Cause.** Its log did not show the step as committed.

**Fix.** An idle replica logs the commit, and logged steps that no recovery heard of are set aside. [The account](../giving-up.md#the-last-round) has the choices and the cost.

**Test.** `tests/bugs/33-recovery/last_abandoned_step_is_not_set_aside.py`.
