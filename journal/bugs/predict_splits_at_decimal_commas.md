# `predict` split a file at its decimal commas

Found by an independent test of `train` and `predict`. `train` reported an AUC of 0.837, and `predict` on the same file gave 0.512.

**Cause:** as in [the label before a decimal comma](decimal_comma_becomes_the_label.md), and the model's record did not hold the separator.

**Fix:** the record also has the separator and the decimal mark, as fields that older records lack. They settle a tie. A stored comma does not if all of a line's commas could be decimal marks, since the next day's file may come from a spreadsheet.

**Cost:** a model of 0.3.0 refuses such a file until it is trained again, or the file gets a header.

**Tests:** `tests/bugs/19-trainer-input/predict_splits_at_decimal_commas.py` and `ClickFormatsTest.RowsAreScoredWithTheMarksThatTheyWereTrainedWith`.
