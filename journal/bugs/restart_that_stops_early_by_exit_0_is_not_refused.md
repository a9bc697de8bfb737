# A restart that stopped early by `sys.exit(0)` was not refused

Found by an independent test of the fixes, before their release.

**Cause.** Any exception in flight counted as a crash, which drops the refusal.

**Fix.** Neither a good exit nor an exception from before the launch counts.

**Test.** `tests/bugs/44-epoch-state/restart_that_stops_early_by_exit_0_is_not_refused.py`.
