# A lower rate after a cycle trained higher

Found by an independent test of the fixes, before their release. A run with a `OneCycleLR` up to 1 was relaunched with a rate of 0.1 and another scheduler, and trained at 2.03.

**Cause:** [an attempt](restarted_rank_trains_at_another_rate.md) divided a new base by the saved `initial_lr`, on the guess that this is the old base. A cycle's is a 25th of its peak, and a script may change it.

**Fix:** the attempt is undone.

**Test:** `lower_rate_after_a_cycle_trains_higher.py`.
