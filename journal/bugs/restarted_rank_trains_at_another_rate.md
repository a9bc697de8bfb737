# A restarted rank trains at another rate

**Open.** Found by an independent test of the fixes for 0.9.0. In `epochs()`, a rank that restarts alone and makes its optimizer with the rate that it had reached gets a lower rate than the others after the next decay.

**Cause:** a rate that a launch names anew scales the saved ones. No fix has been tried.

**Test:** `tests/bugs/41-rates/restarted_rank_trains_at_another_rate.py`.
