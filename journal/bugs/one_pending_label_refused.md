# `predict` refused a table with one pending label

Found by an independent test of [the fix for stray lines](predict_scores_lines_that_are_no_rows.md), which caused it.

**Fix:** a lone word for a label counts as a header only where the columns have no names to tell one by.

**Test:** `tests/bugs/19-trainer-input/one_pending_label_refused.py`.
