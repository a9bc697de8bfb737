Closed in 0.10.0: see [one step() for each batch](../one-step-for-each-batch.md).

# A replaced gradient keeps a group's batches

Found by an independent test of the fixes, before their release. It is open. Amid a group, `p.grad = zeros_like(p)` does not drop the earlier batches.

**Cause.** A tensor that replaces a gradient may have been computed from it. Telling zeros by their values [was tried, and lost gradients](adding_a_zero_gradient_drops_the_groups_batches.md).

**A second attempt was undone** (a7cf1306, 6cedcab6). The gradient heard whether the script had read it. Zeros in an unread one's place cleared it, and other values were refused.
But `torch.tensor(p.grad)` and `Variable(p.grad.data)` are not heard. So [copies were refused](copy_of_a_gradient_is_refused.md), as was `torch.tensor(p.grad) / 2`, or [cleared the group](copy_into_a_gradients_data_clears_its_group.md).
Comparing values cannot mend that: such a copy of an all-zero gradient equals `zeros_like(p)`.

**Test.** `tests/bugs/43-gradients/replaced_gradient_keeps_its_batches.py`.
