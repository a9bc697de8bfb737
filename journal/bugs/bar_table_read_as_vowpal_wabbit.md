# A table with bars was read as Vowpal Wabbit

Found by an independent test of `train` and `predict`. With no header and a space in any cell, `train` learned nothing (AUC 0.505) and exited with 0.

**Cause:** two words after one bar, in any one of 30 lines, were taken as proof of Vowpal Wabbit.

**Fix:** all of the first lines decide. They are a table if the label touches its bar, the bars are as many in each, and what would be a namespace changes from line to line. If every cell then has two words, it could be either, and is refused. A namespace with no features was the first idea for a sign of a table, but real Vowpal Wabbit files have those.

**Tests:** `tests/bugs/19-trainer-input/bar_table_read_as_vowpal_wabbit.py` and `ClickFormatsTest.ATableWithBarsAndSpacesIsNotVowpalWabbit`.
