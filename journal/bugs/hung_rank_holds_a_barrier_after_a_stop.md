# A hung rank held a barrier after a stop

Found by an independent test of the fixes. It had been declared dead between two steps in lockstep. Release 0.8.0 has this too.

**Cause.** The stop changed its activity, which both it and the usher take for a sign that its code has gone on.

**Fix.** A stop shows in a dead worker's activity only once its own code has asked for a step, read `stopped` or called `stop_job()`. Ignoring the change in the usher alone did nothing.

**Test.** `tests/bugs/37-barriers-and-stops/hung_rank_holds_a_barrier_after_a_stop.py`.
