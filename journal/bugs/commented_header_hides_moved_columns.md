# A commented header hid columns that had moved

A lead from an independent test of the operator's tools. After `# label,ad,site`, a file that began with `# label,site,ad` was scored and trained with the wrong weights.

**Cause:** NumPy writes its header as a comment, which was skipped.

**Fix:** the model keeps such names, and refuses a comment that has one of them in another column. To read the comment as a header would have broken models that score files with none.

**Left:** [a header whose label has another name](commented_header_with_another_label_hides_moved_columns.md) than `label` or `click`.

**Tests:** `tests/bugs/19-trainer-input/commented_header_hides_moved_columns.py` and `DoubtfulCellsTest.ACommentShowsThatColumnsHaveChangedPlaces`.
