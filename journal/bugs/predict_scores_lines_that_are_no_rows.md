# `predict` scored comments and headers

Found by an independent test of the clients and connectors. A comment with as many commas as a row, or the reordered header of a joined file, got a score, and all later ones were a line late.

**Cause:** `train` knows such a line by its label, and `predict` did not look at labels.

**Fix:** a line that has a real label is a row. Any other is refused if it is a comment, dashes, or the names of columns, or if it is the only one with a word for a label.
A comment where the label comes first is skipped. Refusing every unknown label would stop files that hold a placeholder there.

**Tests:** `tests/bugs/19-trainer-input/predict_scores_lines_that_are_no_rows.py` and `ClickFormatsTest.ALineThatIsNoRowIsNotScored`.
