# A rank that lagged by a phase was never stopped

**Found by** an independent test of the stops. It trained on alone without end.

**Cause.** One `clear_stop()` cleared every stop so far, also that of the phase which it had yet to begin.

**Fix.** It clears one. [The account](../named-stops.md#each-name-stops-a-worker-once).

**Test.** `test_a_rank_that_is_phases_behind_ends_them_one_by_one` in `tests/python/test_stops.py`.
