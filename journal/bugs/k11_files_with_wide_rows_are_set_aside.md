# Text with wide rows was set aside as a lookalike

**Found by** an independent test of the data sources.

**Cause.** An opening of 4 KiB was less than one row.

**Fix.** An opening has at least the whole second line. Those of narrower text are unchanged, so stored ones still
match. A wide file that 0.8.0 took in is still known by its bytes and path, but no longer by its opening.

**Test.** `k11_files_with_wide_rows_are_set_aside.py` in tests/bugs.
