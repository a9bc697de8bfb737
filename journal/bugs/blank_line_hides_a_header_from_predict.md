# A blank line hid a header from `predict`

**Found by** an independent test of [an earlier fix](blank_first_row_gets_no_score.md). A model had one feature and no header. A blank line and the header `city` each got a score, so the others stood beside the wrong rows.

**Cause.** Only the first row was checked for being a header, and that fix made the blank line the first row. In a wider table, a line of bare separators had always done the same.

**Fix.** The check begins at the first row that is not blank.

**Test.** The script of this name in `tests/bugs/19-trainer-input`.
