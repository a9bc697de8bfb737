# A gradient's norm with an epsilon was refused

**Found by** an independent test of the PyTorch adapter, before the release. `(grad.square() + 1e-12).sum()` of a converted table raised an error.

**Cause.** The fix for [count_of_zeros_omits_absent_rows](count_of_zeros_omits_absent_rows.md) refused every sum that the other rows would add to.

**Fix.** They are added, unless they hold whole numbers. Only such a sum is a count, which a script may compare with `numel()`.

**Tests.** `tests/bugs/21-unlike-pytorch/norm_with_epsilon_is_refused.py`, and `tests/python/test_torch_table_gradients.py`.
