# `close()` was silent on a step that a rollback dropped

**Found by** an independent test of rollbacks.

**How it showed.** A step that was open during a rollback was dropped. Nobody looked at its ticket, and `close()` returned.

**Cause.** Such a drop was passed over, as the rollback would have undone the step anyway. But a script that relies on leaving then hears of neither.

**Fix.** The special case is gone. A loop that goes back, or raises `RolledBack`, has told of its drops. The errors now name the true cause of each drop.

**Cost.** A script that neither looks at its tickets nor uses a loop now gets `StepDropped` from leaving, as the manual says.

**Tests.** The script, and `tests/python/test_rollback_fates.py`.
