# A hook from before the conversion was ignored

Found by an independent test of the PyTorch adapter. Rows that the hook froze were trained.

**Cause:** only registering a hook on a weight that was already on the servers was refused.

**Fix:** the optimizer refuses a table whose weight has one. `convert` does not, since such a model may be served.

**Tests:** `tests/bugs/21-unlike-pytorch/early_weight_hook_is_ignored.py`, and `tests/python/test_torch_table_gradients.py`.
