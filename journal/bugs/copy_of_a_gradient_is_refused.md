# A copy of a gradient was refused

**Found by** an independent test of the fixes, before their release. Amid a group, `p.grad = torch.tensor(p.grad)` or `Variable(p.grad.data)` was refused. If the batch had not used `p`, it dropped the earlier batches.

**Cause.** Those reads are not heard, so the copy looked like [a replacement](replaced_gradient_keeps_its_batches.md).

**Fix.** The fix for replacements is undone. Telling a copy by its values was tried first, and missed plain zeros and values that are computed from a copy.

**Test.** `test_a_copy_that_is_not_heard_clears_nothing`.
