# Statistics of a table's `.grad` were refused, or left rows out

Found by an independent test of [the fix for its mean](table_grad_mean_counts_looked_up_rows.md), which caused the refusals. `g[g != 0].mean()` ended the training.

**Cause:** the absent row could not follow a mask, a reshape to the script's own sizes or a foreach function. It was lost in a tuple of results, and in a change of `.grad` itself.

**Fix:** it follows each of those.

**Tests:** `tests/bugs/21-unlike-pytorch/table_grad_statistic_is_refused_or_wrong.py`, and `tests/python/test_torch_table_gradients.py`.
