# A new script is weighed as a rank of a fleet that was just killed

**Fixed in 0.10.0:** see [declared-fleets](../declared-fleets.md).

Found by an independent test of the fixes. Its steps weigh a quarter. It is open, and 0.8.0 has it too.

**Cause.** The newcomer joins while the killed ranks still count as live, so it takes their first turn, and keeps it once they are declared dead.

**What failed.** At the last death, the ledger began a new run for the strangers that had joined after the others' last step.
But ranks that are declared dead may only be paused, and a late rank then [outweighed them](late_rank_outweighs_a_fleet_that_was_paused.md). So that was undone.
At the death the two cases look the same. A fix must join the runs again when the dead return, or `connect` must be told the launch's name.
`$RANK` cannot stand in, since the ledger soon forgets workers with default names.

**Test.** `tests/bugs/40-weighing-and-expiry/new_script_is_weighed_in_a_killed_fleet.py`.
