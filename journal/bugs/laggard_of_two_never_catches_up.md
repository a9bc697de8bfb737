# The laggard of two never caught up

Found by an independent test of the weighing. A worker with steps of 20 ms ran at the pace of one with steps of 100 ms.

**Cause:** a laggard skips to the clock after the lower median, which is its own if half of the fleet lags.

**Fix:** it skips at least to the upper median. The clock after that one would be wrong: two workers of one pace would leap over each other at every step.

**Cost:** a view is a few bytes longer.

**Tests:** `tests/bugs/40-weighing-and-expiry/laggard_of_two_never_catches_up.py`, and `test_the_laggard_of_two_skips_to_the_others_clock`.
