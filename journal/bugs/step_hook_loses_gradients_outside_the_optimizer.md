# A step hook lost the gradients outside the optimizer

Found by an independent test of [the fix for step hooks](step_hook_masks_only_the_last_batch.md), which caused it. Under `accumulate`, a pre-hook found `None` in the `.grad` of a parameter that the optimizer lacks, and a strided tensor for a sparse gradient.

**Cause:** every `.grad` was cleared, and only the sum for the push was put back. That has only trained parameters, and is strided.

**Fix:** if there is a pre-hook, the other dense gradients are summed too, with the same weights, and shown but never pushed. A gradient that was sparse is made sparse again, for the hook and after it was added to a mark.

**Cost:** one more sum of those gradients, in steps with such a hook. They have no marks, so clearing amid a group does not change what the hook sees of them.

**Test:** `tests/bugs/43-gradients/step_hook_loses_gradients_outside_the_optimizer.py` and `tests/python/adapter/test_loop_gradients.py`.
