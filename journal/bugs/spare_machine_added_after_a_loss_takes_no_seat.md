# A spare machine that was added after a loss took no seat

An independent test of spare machines found it. The coordinators needed a restart to learn of its member, and `can-stop` rightly barred every host's.

**Cause.** A coordinator reads the members as it starts.

**Fix.** `paceline host` restarts its coordinator when the job file gains a spare member. That costs a failover.

**Test.** `SpareMachine.OneThatIsAddedAfterALossNeedsNoRestartOfAHost`.
