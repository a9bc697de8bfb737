# The rerun of an old day was refused for good

**Found by** an independent test of the fixes, before their release. `close()` said that the job "has not ended", though every launch had.

**Cause.** The refusal of [an early stop](k18_restart_stops_early_on_the_newest_weights.md) went by the lack of a note that a script had ended. A launch with one loop, a stopped one and one of 0.8.0 left no such note.

**Fix.** A run notes that it is under way, as it goes on from one pass to another. Only a pass of that run is refused as an end.

**Test.** `tests/bugs/44-epoch-state/rerun_of_an_old_day_is_refused_for_good.py`, and `test_state_decisions.py`.
