# Another tool's spelling changed the scores

A lead from an independent test of the operator's tools. Rows that scored 0.16 and 0.86 both got 0.51 with `true` for `True`, or with `12.0` for `12` under `--category`.

**Cause:** a category's key was the hash of its text.

**Fix:** both spellings have one key. Codes such as 250 and 250.0 may really differ, but then the column has numbers both with and without a point, which no file of pandas has. So the column's first 200 lines settle that for good. [Old models](old_model_misreads_cells.md) read as before.

**Tests:** `tests/bugs/19-trainer-input/another_tools_spelling_changes_scores.py` and `DoubtfulCellsTest.ACategoryIsTheSameWhicheverToolWroteIt`.
