# The base rate after the saved one undoes the decay

**Open.** Found by an independent test of the fixes for 0.9.0. In `epochs()`, if one launch names the rate that it had reached and the next names the base rate, the earlier decay is undone.

**Cause:** the reached rate is recorded as the base, so the real base looks new. No fix has been tried.

**Test:** `tests/bugs/41-rates/base_rate_after_the_saved_one_undoes_the_decay.py`.
