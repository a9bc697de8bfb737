# `predict` skipped a first row with few features

Found by an independent test of `train` and `predict`. Every score was one line off.

**Cause:** fillers and titles were dropped before the format was known, and an unlabelled `|` or `| ad1` looks like one. A first row of empty cells in a table with no header went the same way.

**Fix:** once the format is known, its parser is asked about the lines that were skipped, and scores those that are rows.

**Tests:** `tests/bugs/19-trainer-input/predict_skips_first_unlabelled_row.py` and `ClickFormatsTest.AFirstRowThatLooksLikeATitleIsScored`.
