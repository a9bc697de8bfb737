# A synthetic run erased how cells are read

Found by an independent test of the fixes to `train` and `predict`. After `train --synthetic` on a model of files, `predict` forgot `--category`, as in 0.8.0. It also no longer knew `True`, which was a regression of [another fix](another_tools_spelling_changes_scores.md).

**Cause:** the built-in log's empty record replaced the model's.

**Fix:** such a run writes a record only if the model is new, to clear what a dropped one has left.

**Tests:** `tests/bugs/19-trainer-input/synthetic_run_erases_how_cells_are_read.py`.
