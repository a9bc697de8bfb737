# predict --columns scored a header of words above columns of words

**Found by** an earlier test of the trainer's input.

**Cause.** Nothing in such a line's form shows a header, so each score stood beside the wrong row.

**Fix.** It is refused if it alone, among 20 rows or more, shares no value with another. `--keep` says that it is a row. Among fewer rows, or if all columns are unique ids, nothing can tell, and `--columns` is believed.

**Test.** `test_a_header_of_other_words_is_not_scored` in tests/python/test_train_command.py.
