# A seeded shuffle hid a lost warm start

**Found by** an independent test of the fixes, before their release. Weights that were copied through `.data` were lost in silence if the script shuffled other data than its trial run had.

**Cause.** An attempt at [draws from NumPy](numpy_draw_after_convert_is_refused.md) took any draw between `convert` and `Optimizer` for an initializer's.

**Fix.** The attempt is undone, and that bug is open again.

**Test.** The script of this name.
