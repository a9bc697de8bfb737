# A loop with no `zero_grad()` does not add gradients up across steps (open)

Known from [the comparison with PyTorch](../pytorch-parity.md).

**Cause:** the loop clears the gradients that were pushed.

**Why it is open:** every release's manual says that it does, and 0.3.0's listing for `micro_batches` has no `zero_grad()`. PyTorch's result would silently
ruin each script that follows it, and a refusal would stop them all, to help only one that wants every step to repeat all earlier gradients.

**Test:** `tests/bugs/21-unlike-pytorch/known_b11_no_zero_grad.py`, which is expected to fail.
