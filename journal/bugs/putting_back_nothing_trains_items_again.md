# put_back(0) had items trained again

**Found by** an independent test of the client. A C++ step that trained all of `items()` used none up.

**Cause.** The call turned "never taken", which means all, into 0.

**Fix.** Putting back nothing does nothing.

**Test.** `putting_back_nothing_trains_items_again.py` in tests/bugs.
