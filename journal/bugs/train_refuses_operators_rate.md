# `train` refused the rate that the operator had set

Found by an independent test of the operator's tools. It came with the fix of [the second day's rate](second_day_needs_the_first_rate.md).

**Cause:** `--lr` was compared only with the rate that the model was made with.

**Fix:** the rate that `paceline lr` has set is accepted too.

**Test:** `tests/bugs/19-trainer-input/train_refuses_operators_rate.py`.
