# `copy=False` left a memmap writable

Found by an independent test. 1 was pushed, the array was refilled, and the table got 7.

**Cause:** only the plain view that NumPy makes of a subclass was frozen.

**Fix:** the caller's own array is frozen too, if the view shares its memory.

**Tests:** `tests/bugs/12-reads-and-pushes/lent_memmap_stays_writable.py`.
