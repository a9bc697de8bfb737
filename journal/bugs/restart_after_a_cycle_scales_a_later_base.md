# A restart after a cycle scaled a later base

Found by an independent test of the fixes, before their release. It came with [an attempt that is undone](new_max_lr_is_mixed_with_the_old_cycle.md).

**Test:** `restart_after_a_cycle_scales_a_later_base.py`.
