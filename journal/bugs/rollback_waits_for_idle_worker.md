# After a rollback, a new worker waited for one that had paused

**Found by** an independent test of the fix of [rollback_in_pause_breaks_lockstep](rollback_in_pause_breaks_lockstep.md), which caused it. The first step took all of `start_timeout`.

**Cause.** Paused ranks are awaited only until a worker goes on that has not paused. The wait after a rollback lacked that end.

**Fix.** It gives up the paused ones once a worker joins that was not among them.

**Test.** The script of this name.
