# An edit of `weight[i]` was lost if `i` was a tensor

**Found by** an independent test of the PyTorch adapter.

**Cause.** Every tensor of ids was taken for a lookup, which copies. In PyTorch one with no dimensions gives a view.

**Fix.** Where no gradient is recorded, such an index reads the table whole, as a number does. A table that is too large for that keeps the last 1,024 rows that it has given out, and refuses a change to them.

**Test.** The script of this name, and `tests/python/test_torch_tensors.py`.
