# A gradient that was overwritten in place counted as not cleared

Found by an independent test of the fix for [known_b11_no_zero_grad](known_b11_no_zero_grad.md), which caused it.

**Cause:** the placeholder's hook also runs in `autograd.grad`, which adds nothing to `.grad`. And its negative zeros were left as they were by `.data.mul_(0)`.

**Fix:** only a hook that follows the adding counts, and the placeholder holds the least positive number.

**Test:** `tests/bugs/21-unlike-pytorch/copied_gradient_counts_as_uncleared.py`.
