# A table with a time in its second column was refused

Found by an independent test of `train` and `predict`. `1,12:30,ad1` was called bad libsvm.

**Cause:** any colon in the second word meant libsvm.

**Fix:** unless a space follows the label, all the words must be features. After a space the old rule stays, or `1 price:3` would be trained silently as a table of categories.

**Tests:** `tests/bugs/19-trainer-input/table_with_time_second_refused.py` and `ClickFormatsTest.ATimeInTheSecondColumnIsNotLibsvm`.
