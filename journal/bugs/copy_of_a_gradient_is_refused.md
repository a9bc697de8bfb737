# A copy of a gradient was refused

**Found by** an independent test of the fixes, before their release. Amid a group, `p.grad = torch.tensor(p.grad)` or `Variable(p.grad.data)` was refused. If the batch had not used `p`, it dropped the earlier batches.

**Cause.** Those reads are not heard, so the copy looked like [a replacement](replaced_gradient_keeps_its_batches.md).

**Fix.** A tensor with the gradient's very values is a copy. Plain zeros count as one only if the script has copied that gradient before.

**Left.** Other values that are computed from such a copy are refused, and a first such copy of plain zeros clears the gradient. `clone()` is heard.

**Test.** `test_a_copy_that_is_not_heard_clears_nothing`.
