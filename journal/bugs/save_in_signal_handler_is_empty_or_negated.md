# A signal's handler saved an empty table, or weights with flipped signs

**Found by** an independent test of the PyTorch adapter.

**Cause.** Python runs a handler between any two instructions, so also where the adapter has switched `__torch_function__` off, has half changed the model, holds a snapshot's lock, or has just pushed. For the signs, see [escaped_weight_flips_its_signs](escaped_weight_flips_its_signs.md).

**Fix.** Each step wraps the script's handlers. They run with `__torch_function__` on, and are put off for the moments in which the model changes its version. A step that was pushed is no longer read from.

**Test.** The script of this name. `tests/python/test_torch_tensors.py` raises the signal all over a step.
