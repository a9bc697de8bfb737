# The overflow guard ignored `paceline lr`

Found by an independent test of the core. After a raise to 1e10, a push of 1e30 was saved and ruined the weight. So did `lr=0` with `lr_scale=1e308`.

**Cause:** the guard used the declared rate, and nothing bounded a scale whose product with the examples is infinite.

**Fix:** it uses the rate of the step's clock, and a scale is at most 1e100.

**Tests:** `tests/bugs/12-reads-and-pushes/raised_rate_passes_overflow_guard.py`, also with `--scale`.
