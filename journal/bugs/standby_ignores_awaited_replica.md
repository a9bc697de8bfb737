# One cut link kept a recovery waiting for ever

**Found by** the simulator, seed 81441. After a power cut and a rollback of etcd, the active coordinator awaited a replica that it was cut from, and the standby, which reached all, never took over.

**Cause.** A standby takes over from a holder that has committed nothing if it hears a replica that does not hear the holder. The standby had held the same generation before
the rollback, so that replica took its greetings for the holder's. The record does name the awaited server, but that counted only for spares.

**Fix.** It counts for replicas too.

**Test.** `UnprovedRecord.AStandbyTakesOverThoughTheAwaitedReplicaTakesItForTheHolder`.
