# Swapping a table with its average overwrote the trained rows

Found by an independent test of the PyTorch adapter. After `backup = p.data; p.data = average; p.data = backup` in `editing()`, the job had the average. In `paused()` the next step was refused.

**Cause:** setting a converted table's `.data` copied into the tensor that the earlier `.data` shared. In PyTorch it rebinds.

**Fix:** the table takes the memory that it is given. Tensors that shared the old memory keep their values, and the new one follows the training. Another shape is refused.

**Tests:** `tests/bugs/07-adapter-overwrites/swapped_weights_overwrite_table.py`, `tests/python/test_torch_tensors.py`.
