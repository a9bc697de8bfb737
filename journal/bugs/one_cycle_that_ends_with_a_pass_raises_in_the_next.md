# A `OneCycleLR` that ended with a pass raised in the next

An independent test of the clients found it.

**Cause:** an ended cycle was taken back to its last step only in an epoch.

**Fix:** each loop that moves it does that.

**Test:** `tests/python/adapter/test_loop_scoring.py`.
