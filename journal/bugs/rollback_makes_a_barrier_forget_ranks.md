# After a rollback, a barrier forgot ranks

**Found by** an independent test of [the ledger's barriers](../meetings.md), before their release. The job had more ranks than `departed_kept`.

**Cause.** The ledger archived records that still had seats.

**Fix.** It keeps them until their barriers have given them up.

**Test.** `tests/bugs/37-barriers-and-stops/rollback_makes_a_barrier_forget_ranks.py`.
