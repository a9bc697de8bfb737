# A blank first row got no score

**Found by** an independent test of the operator's tools. In a table of one column with no header, later blank rows were scored, so each score stood beside the wrong row.

**Cause.** Blank lines above the first text were dropped before the format was known.

**Fix.** They are kept, as lines of bare separators are, and the format says whether they are rows.

**Test.** The script of this name in `tests/bugs/19-trainer-input`.
