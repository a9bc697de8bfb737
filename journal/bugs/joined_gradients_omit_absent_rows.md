# A statistic of joined gradients left out a table's other rows

**Found by** an independent test of the PyTorch adapter. `torch.cat([p.grad.flatten() for p in ...]).abs().mean()` was too large, and `(grad == 0).sum()` too small.

**Cause.** `torch.cat` gave a plain tensor, which knew nothing of the rows that were not looked up. A sum took those rows for zeros, also after a comparison.

**Fix.** The vector remembers them through casts and arithmetic with numbers, and its statistics count them. So does every sum. The size of a gradient is still that of the rows
that it holds, so a share must be divided by the parameter's `numel()`.

**Tests.** `tests/bugs/21-unlike-pytorch/joined_gradients_omit_absent_rows.py`, and `tests/python/test_torch_table_gradients.py`.
