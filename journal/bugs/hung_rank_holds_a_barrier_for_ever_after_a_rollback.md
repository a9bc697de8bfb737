# A rank that hung across a rollback held a barrier for ever

**Found by** an independent test of [the ledger's barriers](../meetings.md), before their release. Release 0.8.0 has this too.

**Cause.** A rollback says nothing of health, and nothing recorded that the rank was given up later. Nor could a worker that is no member be evicted.

**Fix.** The ledger records both with its seats. Outside lockstep nothing judges such a rank, so it takes an `evict`.

**Test.** `tests/bugs/37-barriers-and-stops/hung_rank_holds_a_barrier_for_ever_after_a_rollback.py`.
