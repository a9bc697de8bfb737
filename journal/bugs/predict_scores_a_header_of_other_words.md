# predict --columns scored a header of words above columns of words

**Found by** an earlier test of the trainer's input.

**Cause.** Nothing in such a line's form shows a header, so each score stood beside the wrong row.

**Fix.** It is refused if it alone, among 20 rows or more, shares no value with another. `--keep` says that it is a row. Ids with digits count as alike if they have one form, so a header above unique ids is refused too. That holds from three lines on. To refuse every small file whose first line is new words was tried, and refused `lyon,tv` above `paris,app`.

**Cost.** A small file whose first row alone is like no other needs `--keep`. A header cannot be seen if it has the form of its ids, or if some rows of words are like no other either.

**Test.** `test_a_header_of_other_words_is_not_scored` in tests/python/test_train_command.py.
