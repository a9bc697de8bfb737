# `predict` scored a header of numbers

Found by an independent test of the clients and connectors. Under `label,0,1,2`, as pandas writes it, every score was one line too low.

**Cause:** a header was known only by a feature whose name is no number.

**Fix:** a line that names every feature is a header too, if it also names the label, or the model's last file had a header.

**Tests:** `tests/bugs/19-trainer-input/predict_scores_the_header.py` and `ClickFormatsTest.AHeaderOfNumbersIsNotScored`.
