# A statistic of joined gradients left out a table's other rows

**Found by** an independent test of the PyTorch adapter. `torch.cat([p.grad.flatten() for p in ...]).abs().mean()` was too large.

**Cause.** `torch.cat` gave a plain tensor, which knew nothing of the rows that were not looked up.

**Fix.** The vector remembers them through casts and arithmetic with numbers, and its statistics count them. [Sums](count_of_zeros_omits_absent_rows.md) do not.

**Tests.** `tests/bugs/21-unlike-pytorch/joined_gradients_omit_absent_rows.py`, and `tests/python/test_torch_table_gradients.py`.
