# A restart amid a run's first overflows began at the initial loss scale

An independent test of the clients found it.

**Cause:** the job's scale was taken only if the run had trained, and overflows train nothing.

**Fix:** the run records the clock at which each of its scalers began, and a scale from that clock on is that scaler's.

**Test:** `tests/python/adapter/test_loss_scales.py`.
