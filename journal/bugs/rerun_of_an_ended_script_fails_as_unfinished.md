# The rerun of a script that has ended fails as unfinished

Found by an independent test of the fixes, before their release. It is open.

**Cause.** Only `close()` notes a script's end, so one without it looks killed. The refusal stays, since [the silent early stop](k18_restart_stops_early_on_the_newest_weights.md) was worse. No fix has been tried yet.

**Test.** `tests/bugs/44-epoch-state/rerun_of_an_ended_script_fails_as_unfinished.py`.
