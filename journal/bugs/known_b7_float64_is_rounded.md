# float64 parameters were rounded silently

It was a known issue. Eight small steps left a weight unchanged.

**Cause:** tables hold float32.

**Fix:** the optimizer refuses such a model before it declares anything, and again as each loop begins. Serving one still works.

**Tests:** `tests/bugs/21-unlike-pytorch/known_b7_float64_is_rounded.py`, and `tests/python/test_torch_habits.py`.
