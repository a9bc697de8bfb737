# A step hook masked only a group's last batch

Found by an independent test of the PyTorch adapter. With `accumulate=4`, pruned weights trained, and a hook that logged the norm was misled.

**Cause:** the earlier batches had left `.grad` when the hooks ran. So had earlier micro-batches and parts.

**Fix:** if there is a pre-hook, the step's weighted sum is put back in `.grad`, rows included, and what the hooks leave is pushed.

**Cost:** three copies of the gradient, in steps of several batches with such a hook.

**Test:** `tests/bugs/43-gradients/step_hook_masks_only_the_last_batch.py` and `tests/python/adapter/test_loop_gradients.py`.
