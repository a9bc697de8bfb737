# `predict` shifted the columns of a table that lacked its weight

Found by an independent test of the clients and connectors. With no header, and the label but no weight, every feature was read from its neighbour's column.

**Cause:** a table that was one column short was taken to lack the label.

**Fix:** the cells tell which is there: a label has two values at most, and a weight is a number. If both fit or neither, the file is refused, unless the two are neighbours and it does not matter.

**Tests:** `tests/bugs/19-trainer-input/predict_shifts_columns_without_weight.py` and `ClickFormatsTest.AnAbsentWeightIsToldFromAnAbsentLabel`.
