# After a change of coordinator, a late rank weighed more

Found by an independent test of the weighing. A rank that joined 4 s late weighed its last examples four times.

**Cause:** only the active coordinator knew when and at which clock the run had begun.

**Fix:** the ledger keeps that. See [the account](../one-weight-for-each-example.md), also for the costs.

**Tests:** `tests/bugs/40-weighing-and-expiry/failover_makes_late_rank_weigh_more.py`, and `SlowRank.GivesItToOneThatJoinsANewCoordinatorOnceAllHaveLeft`.
