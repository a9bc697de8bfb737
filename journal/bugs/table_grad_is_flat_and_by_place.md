# Edits of a table's `.grad` changed the wrong weights

Found by an independent test of the PyTorch adapter. Freezing rows with `index_fill_`, adding two tasks' gradients and normalising
rows all ran, and gave other weights than PyTorch.

**Cause:** the gradient was flat, and only indexing and adding a matrix were refused.

**Fix:** it is a matrix, so what goes row by row just works. It and what is made from it know their ids. An operation by place,
one on two sets of ids, and a write from a tensor of unknown rows are refused. Means were [mended later](table_grad_mean_counts_looked_up_rows.md).

**Tests:** `tests/bugs/21-unlike-pytorch/table_grad_is_flat_and_by_place.py`, and `tests/python/test_torch_table_gradients.py`.
