# `convert` broke another thread's tuple

**Found by** an independent test of the fixes, before their release. A thread that was in `tuple(generator)` got a `SystemError`.

**Cause.** An attempt at [draws from NumPy](numpy_draw_after_convert_is_refused.md) looked for generators in `gc.get_objects()`, which gave half-built tuples a second reference.

**Fix.** The attempt is undone, and that bug is open again.

**Test.** The script of this name.
