# A copy into a gradient's data cleared its group

**Found by** an independent test of the fixes, before their release. Amid a group, `p.grad.data = torch.tensor(p.grad)` dropped the earlier batches if the batch had not used `p`, and was refused if it had.

**Cause.** That read is not heard, so the copy looked like [a replacement](replaced_gradient_keeps_its_batches.md). Copies were told by their values only when assigned to `.grad` itself.

**Fix.** The fix for replacements is undone, since it lost batches of sound scripts.

**Test.** `tests/bugs/43-gradients/copy_into_a_gradients_data_clears_its_group.py`.
