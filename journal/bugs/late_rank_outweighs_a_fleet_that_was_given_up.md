# A late rank outweighs a fleet that was given up

**Fixed in 0.10.0:** see [declared-fleets](../declared-fleets.md).

Found by an independent test of the fixes. It is open. A rank joins while the others are frozen and declared dead. They come back, and its last 30 steps weigh 1 each, where theirs weighed a third.

**Cause.** `JoinFleet` begins a new run if nobody trains, and the return of the dead does not undo that. At the join, the ledger cannot tell this from a new script after a killed fleet.

**What it needs.** No fix was tried, since one changes the weights that a log replays to, and so needs new rules. The ledger would keep the former run's first turn and start when it begins a run over dead workers.
If one of those returns in its old session, the former run goes on. Each newcomer that joined within its `start_timeout` then moves back by the distance between the two first turns.
The steps that it took alone meanwhile would keep their weight.

**Test.** `tests/bugs/40-weighing-and-expiry/late_rank_outweighs_a_fleet_that_was_given_up.py`.
