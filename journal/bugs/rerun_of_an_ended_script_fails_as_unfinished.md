# The rerun of a script that had ended failed as unfinished

**Found by** an independent test of the fixes, before their release. A script with early stopping and no `close()` exited with 1 in each later run.

**Cause.** Only `close()` noted a script's end, so one without it looked killed.

**Fix.** An orderly exit notes the end of [a run](rerun_of_an_old_day_is_refused_for_good.md) too.

**What failed.** To take each run with no `with` block for ended [missed a kill between passes](restart_with_no_block_stops_early.md).

**Test.** `tests/bugs/44-epoch-state/rerun_of_an_ended_script_fails_as_unfinished.py`.
