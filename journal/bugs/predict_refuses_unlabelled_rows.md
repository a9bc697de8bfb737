# `predict` refused plain rows with no label

Found by an independent test of the fixes for [stray quotes](stray_quotes_swallow_rows.md) and for
[absent weights](predict_shifts_columns_without_weight.md), which caused it.

**Cause:** both doubts were settled by the labels. With none, a text of two lines looked like two rows, and any column of one or two
values looked like labels.

**Fix:** the model records whether its data had line ends in quoted cells, and `predict` then trusts the quotes too. A column may be
the label's only if it holds labels that the model knows, or a placeholder.

**Test:** `tests/bugs/19-trainer-input/predict_refuses_unlabelled_rows.py`.
