# A `None` among the starting rows ends the load

**Found by** an independent test of the PyTorch adapter. The table counted as whole with 100 of 1,000 rows.

**Cause.** `None` stood for the iterator's end.

**Fix.** Only `StopIteration` does, so `None` is refused like any other bad piece.

**Test.** `none_among_starting_rows_ends_the_load.py` in tests/bugs.
