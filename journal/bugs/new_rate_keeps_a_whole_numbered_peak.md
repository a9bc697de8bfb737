# A new rate kept a peak that was a whole number

Found by an independent test of the fixes. A run with `CyclicLR(lr / 10, lr)` and `lr=1` was relaunched with 0.2, and its peak stayed at 1.

**Cause:** only floats were taken for settings that follow the rate.

**Fix:** one of the two values may be a whole number.

**Test:** `new_rate_keeps_a_whole_numbered_peak.py`.
