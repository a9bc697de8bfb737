# The digest sliced a data set

**Found by** an independent test of the fixes, before their release. In `epochs()`, a loader over a subclass of `list` failed beyond 256 examples.

**Cause.** The [digest](restart_passes_over_another_slice.md) gave a slice to the `__getitem__` of that class.

**Fix.** It reads what the list holds, and calls no method of a subclass.

**Test.** The script of this name.
