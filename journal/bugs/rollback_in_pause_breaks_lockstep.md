# After a rollback during validation, the first rank to resume stepped alone

**Found by** an independent test of the fix of [rollback_breaks_lockstep](rollback_breaks_lockstep.md). 0.6.0 has it too.

**Cause.** That fix awaited no worker that had paused, though ranks that all pause before a clock take it together.

**Fix.** If every live worker had paused when the rollback began, they are awaited, for `start_timeout` as in any such pause.

**Test.** The script of this name.
