# A count of a gradient's zeros leaves out a table's other rows

**Found by** an independent test of the PyTorch adapter. **It is open.** `(grad == 0).sum()` counts only the rows that were looked up.

**Not fixed.** Sums were made to count the other rows, and that was undone. A gradient's `numel()` and shape are those of the rows that it holds, and scripts reshape by them. So
`grad.numel() - grad.isfinite().sum()` went below zero, and a guard skipped every step, which a second test found. A sum cannot know which size it will be compared with,
and a refusal would stop that guard, which is right today.

**Tests.** `tests/bugs/21-unlike-pytorch/count_of_zeros_omits_absent_rows.py`, and `finite_count_of_table_gradient_skips_steps.py` for the guard.
