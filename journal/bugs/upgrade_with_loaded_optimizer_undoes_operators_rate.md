# A loaded optimizer of 0.8.0 undid the operator's rate

Found by an independent test of the upgrade. After `paceline lr 0.1`, the restart trained at 1.

**Cause:** 0.8.0 put the operator's change into `lr`, and its `state_dict()` does not say so. The upgrade took every such state to have the latest change in it.

**Fix:** a saved rate that the script names, or that the table had by the state's clock, is the named rate. Any other is measured against the change in force at that clock. If the job has forgotten which that was, the load is refused.
A state with a rate of the script's own making, saved in the very loop in which a change came, still counts as having it, as it did for a restart under 0.8.0.

**Test:** `tests/bugs/41-rates/upgrade_with_loaded_optimizer_undoes_operators_rate.py`, on jobs that 0.8.0 has stored.
