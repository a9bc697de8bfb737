# Criteo's table with filled gaps was refused

Found by an independent test of the fixes to `train` and `predict`. Its last column held only `-1`, or only 0 and 1. It was a regression of [another fix](table_of_40_columns_is_taken_for_criteos.md).

**Cause:** a last column that could be a label ruled Criteo's format out, and then nothing told which end was the label.

**Fix:** that part is undone. With a possible label at each end and 13 numbers after the first, the table is Criteo's. That reopens [the case of a label that comes last](last_of_40_columns_is_not_taken_for_the_label.md).

**Tests:** `tests/bugs/19-trainer-input/criteo_with_filled_gaps_is_refused.py` and `DoubtfulCellsTest.FortyColumnsAreCriteosOnlyIfTheirCellsFit`.
