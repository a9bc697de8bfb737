# The 0 before a decimal comma was taken for the label

Found by an independent test of `train` and `predict`. `0,63;ad12;1` was trained as no click, with exit code 0.

**Cause:** the first separator that fitted was taken, and the comma is tried before the semicolon.

**Fix:** every separator is tried, and the first lines' widths and labels rank those that fit. A tie is refused. Lines that all begin as `0,63;` have no guessed label before the comma. Refusing every guessed label with one class was rejected: a small part of a log with rare clicks is ordinary.

The new test showed the same mistake with `--label 0`: cut at its commas, the first row passed for a header.

**Tests:** `tests/bugs/19-trainer-input/decimal_comma_becomes_the_label.py` and `ClickFormatsTest.ADecimalCommaDoesNotSeparateALabel`.
