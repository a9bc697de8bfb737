# A table at rate 0 is read rounded

**Found by** an independent test of rounding. A stored 12345 reached the model as 12352.

**Cause.** A push marked its tables as trained by their declared rates, before its own scales were applied, and even if it was then refused.

**Fix.** Only a push that has been taken marks them, by its real rates. A table at rate 0 is also left out of previews.

**Cost.** A warm-up's step at rate 0 gets no preview.

**Test.** `group_at_rate_zero_is_read_rounded.py` in tests/bugs.
