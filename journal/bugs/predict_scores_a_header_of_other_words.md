# predict --columns scored a header of words above columns of words

**Found by** an earlier test of the trainer's input.

**Cause.** Nothing in such a line's form shows a header, so each score stood beside the wrong row.

**Fix.** It is refused if it alone, among 20 rows or more, shares no value with another. `--keep` says that it is a row. It is also refused, from three lines on, if it alone has no id of the others' form, as above `user1` and `user2`.

**Still open.** In a small file of mere words, a header and a row look the same. To refuse a first line that shares no word with the others was tried: it refused 12 of 120 plain files of 3 to 5 rows, and still missed some headers.

**Test.** `test_a_header_of_other_words_is_not_scored` in tests/python/test_train_command.py.
