# A table that was frozen before backward() was trained

Found by an independent test of the PyTorch adapter.

**Cause:** a lookup asked for `requires_grad` only in the forward pass. Autograd asks again as it accumulates.

**Fix:** so does the lookup.

**Test:** `tests/bugs/43-gradients/table_frozen_before_backward_is_trained.py` and `tests/python/adapter/test_loop_gradients.py`.
