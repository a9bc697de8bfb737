# After a rollback, lockstep waited for a worker that had been parked

**Found by** an independent test of the fix of [rollback_breaks_lockstep](rollback_breaks_lockstep.md), which caused it. The job stood still for all of `stuck_timeout`.

**Cause.** The coordinator awaited every worker that the rollback had removed, and a rollback removes parked ones too.

**Fix.** It notes the live workers as the rollback begins, and awaits only those.

**Test.** The script of this name.
