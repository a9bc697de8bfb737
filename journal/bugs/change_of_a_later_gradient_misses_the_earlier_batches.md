# A mask in a step's middle batch, or a cleared `.grad` in its last, reached only that batch

It was on record as a known issue. In PyTorch both act on the sum.

**Cause:** only a change of values in the last batch was looked for, and only with `own_gradients`.

**Fix:** clearing a gradient, or changing it in place, is refused in any batch if an earlier one of the step went without. The first version refused any
change of values so. That failed a mask through `.data` on every batch, which shows only where it bites. An independent test added the repair of a NaN, and a gradient that is
cleared before another `backward()`. Both are the batch's own matter. A clip of every batch still acts on each alone, as the manual says.

**Test:** `tests/python/adapter/test_loop_gradients.py`.
