# A late rank outweighed a fleet that was paused as it joined

Found by an independent test of the fixes. Its last 30 steps weighed 1 each, where the other ranks' had weighed a third.

**Cause.** To tell [a new script from a killed fleet](new_script_is_weighed_in_a_killed_fleet.md), the ledger gave a newcomer its own run once the others were declared dead.
Nothing undid that when they came back.

**Fix.** That rule is gone, and no release had it.

**Cost.** The bug that it fixed is open again. Its steps are too light, which is safer than too heavy.

**Test.** `tests/bugs/40-weighing-and-expiry/late_rank_outweighs_a_fleet_that_was_paused.py`.
