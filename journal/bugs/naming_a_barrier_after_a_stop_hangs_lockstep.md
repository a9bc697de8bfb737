# Naming a barrier after a stop hung in lockstep

**Found by** an independent test of [the ledger's barriers](../meetings.md), before their release. The rank had pushed one step more than the stopped one.

**Cause.** Its seat waited for that step, but only a pause told the coordinator so. The stopped rank was therefore never parked.

**Fix.** A worker whose seat is held back by its steps says that it waits for a commit.

**Test.** `tests/bugs/37-barriers-and-stops/naming_a_barrier_after_a_stop_hangs_lockstep.py`.
