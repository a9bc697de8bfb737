# A count of a gradient's zeros left out a table's other rows

**Found by** an independent test of the PyTorch adapter. `(grad == 0).sum()` counted only the rows that were looked up.

**Cause.** A table's `.grad` has only those rows, and a sum took no notice of the others.

**Wrong guess.** Sums were made to count the other rows, and that was undone. A gradient's `numel()` and shape are those of the rows that it holds, and scripts reshape by them. So
`grad.numel() - grad.isfinite().sum()` went below zero, and a guard skipped every step. A sum cannot know which size it will be compared with.

**Fix.** A count is refused if the other rows would add to it, with advice that gives PyTorch's number. Sums over `isfinite()`, `isnan()` and `isinf()` are not, since guards rest on them.
That leaves [finite_count_omits_absent_rows](finite_count_omits_absent_rows.md).

**Cost.** `grad.numel() - (grad == 0).sum()` was right, and is refused too.

**Tests.** `tests/bugs/21-unlike-pytorch/count_of_zeros_omits_absent_rows.py`, `finite_count_of_table_gradient_skips_steps.py` for the guard, and `tests/python/test_torch_table_gradients.py`.
