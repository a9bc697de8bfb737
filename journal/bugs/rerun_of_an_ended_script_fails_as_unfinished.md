# The rerun of a script that had ended failed as unfinished

**Found by** an independent test of the fixes, before their release. A script with early stopping and no `close()` exited with 1 in each later run.

**Cause.** Only `close()` noted a script's end, so one without it looked killed.

**Fix.** [A run](rerun_of_an_old_day_is_refused_for_good.md) is unfinished only if its latest pass is, or if its `with` block has not ended well.

**Set aside.** An exit handler could note the end, but none runs in a forked child, or before a rerun in the same process.

**Test.** `tests/bugs/44-epoch-state/rerun_of_an_ended_script_fails_as_unfinished.py`.
