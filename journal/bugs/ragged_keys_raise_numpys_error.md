# Some bad arguments raised NumPy's or Python's own error

An independent test of the core found ragged keys and values, an array as `clip_norm` or `bits`, and `steps(5)`.

**Cause:** they were converted or compared before any check.

**Fix:** each raises `InvalidArgument`, which is a `ValueError` as most of those were.

**Test:** `tests/python/test_own_batches.py`.
