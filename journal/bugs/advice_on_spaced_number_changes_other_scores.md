# The advice on a spaced number changed other scores

Found by an independent test of the fixes to `train` and `predict`. `predict` refused `120 500` and advised `--number`, with which all other rows got other scores. It was a regression of [another fix](spaced_ids_are_read_as_one_number.md).

**Cause:** `--keep` counted only for a column that had had a space before. But any trained column has weights for whole numbers as ids, which `--number` drops.

**Fix:** for any column that the model has had, `train` and `predict` advise and accept `--keep`. They still ask, since the cell may be two ids.

**Tests:** `tests/bugs/19-trainer-input/advice_on_spaced_number_changes_other_scores.py` and `DoubtfulCellsTest.OnlyTrainingSettlesWhatSpacesAre`.
