# `predict` took a row of ticked boxes for a header

Found by an independent test of [the fix for stray lines](predict_scores_lines_that_are_no_rows.md), which caused it. Each ticked cell held its column's name.

**Fix:** a header has no more empty cells than the table has columns without a name.

**Test:** `tests/bugs/19-trainer-input/ticked_boxes_taken_for_header.py`.
