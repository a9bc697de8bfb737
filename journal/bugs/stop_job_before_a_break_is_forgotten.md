# `stop_job()` before a `break` was forgotten if the script then ended

An independent test of the clients found it. The other ranks failed, and a relaunch trained on.

**Cause:** that verdict was committed only when the script went on to train.

**Fix:** the worker commits it before it leaves, unless an error is in flight. To commit at the `break` would also commit a verdict that has failed after its stop.

**Test:** `tests/python/adapter/test_state_left_epochs.py`.
