# Comments were taken for moved columns

Found by an independent test of the fixes to `train` and `predict`. Two remarks, or two rows that were commented out, had a sound file refused. It was a regression of [another fix](commented_header_hides_moved_columns.md).

**Cause:** any comment with one word for each column passed for a header.

**Fix:** a comment must name the label `label` or `click`, as any header must, or have only the names of one that did. For others the check is undone, which [reopens their case](commented_header_with_another_label_hides_moved_columns.md).

**Tests:** `tests/bugs/19-trainer-input/comments_are_taken_for_moved_columns.py` and `DoubtfulCellsTest.OnlyACommentThatNamesTheLabelIsAHeader`.
