# A replaced gradient kept a group's batches

Found by an independent test of the fixes, before their release. Amid a group, `p.grad = zeros_like(p)` did not drop the earlier batches.

**Cause.** A tensor that replaces a gradient may have been computed from it. Telling zeros by their values alone [was tried, and lost gradients](adding_a_zero_gradient_drops_the_groups_batches.md).

**Fix.** The gradient also hears whether the script has read its values. Zeros that are assigned or copied to an unread one clear it. A norm or a test for NaN is no such read.
After a read they are a mask, which needs `own_gradients=True`.

**Wrong guess:** that any tensor in an unread gradient's place clears it. `torch.tensor(p.grad)` is not heard, so anything but zeros or [a copy](copy_of_a_gradient_is_refused.md) is refused there.

**Test.** `tests/bugs/43-gradients/replaced_gradient_keeps_its_batches.py` and `tests/python/adapter/test_loop_gradients.py`.
