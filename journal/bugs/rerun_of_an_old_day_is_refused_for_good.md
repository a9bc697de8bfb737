# The rerun of an old day is refused for good

Found by an independent test of the fixes, before their release. It is open.

**Cause.** A launch with one loop, or a stopped one, does not note its end, so its steps pass for an unfinished run's. The refusal stays, since [the silent early stop](k18_restart_stops_early_on_the_newest_weights.md) was worse. No fix has been tried yet.

**Test.** `tests/bugs/44-epoch-state/rerun_of_an_old_day_is_refused_for_good.py`.
