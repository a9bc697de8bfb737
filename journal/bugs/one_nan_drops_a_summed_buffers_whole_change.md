# One NaN dropped a step's change to a whole summed buffer

An independent test of the adapter read it in the code.

**Cause:** a buffer was left out whole, which only a mean needs.

**Fix:** a sum leaves out only the values that are not finite.

**Test:** `tests/python/adapter/test_model_buffers.py`.
