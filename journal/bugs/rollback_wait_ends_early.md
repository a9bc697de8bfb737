# Open: lockstep's wait after a rollback can end too early

**Found by** an independent test of the fix of [rollback_breaks_lockstep](rollback_breaks_lockstep.md). It is what that fix leaves: 0.6.0 did not wait at all.

**How it shows.** One rank steps alone if the other's first step lasts 17 s, if the coordinator is killed before it rejoins, or if all pause just after the rollback.

**Cause.** The ledger counts the awaited workers as dead. So the limits for a live worker do not apply to them, `evict` refuses them, and a new coordinator does not know of them.

**Tried.** The first fix went by the ledger's mark of a rollback, which a new coordinator could read. That mark [is on parked workers too](rollback_waits_for_parked_worker.md). A whole fix would keep memberships through a rollback.

**Test.** The script of this name, also with `--failover`.
