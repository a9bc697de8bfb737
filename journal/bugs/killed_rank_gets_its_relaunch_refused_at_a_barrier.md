# A killed rank got its relaunch refused at a script's barrier

**Found by** an independent test of [the ledger's barriers](../meetings.md), before their release. It had been waiting at the second of two.

**Cause.** It is [that of a crash in validation](relaunch_after_a_crash_in_validation_is_refused.md).

**Fix.** The same.

**Test.** `tests/bugs/37-barriers-and-stops/killed_rank_gets_its_relaunch_refused_at_a_barrier.py`.
