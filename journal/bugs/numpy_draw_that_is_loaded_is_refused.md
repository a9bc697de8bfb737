# A loaded draw from NumPy was refused

**Found by** an independent test of the fixes, before their release. A script that gave unseeded initial weights with `load_state_dict()` was refused at every restart.

**Cause.** An attempt at [loads before `convert`](load_before_convert_is_discarded.md) took memory that PyTorch had not allocated for a file's.

**Fix.** The attempt is undone, and that bug is open again.

**Test.** The script of this name.
