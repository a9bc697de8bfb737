# An expiry made `predict` forget the columns

Found by an independent test of the operator's tools. With an expiry on every sparse table, `predict` forgot `--category` and silently gave other scores.

**Cause:** `table set` knew Paceline's own tables only by the prefix `paceline.`, and an empty `MODEL.columns` passed for a model that had never had one.

**Fix:** `table set` also refuses `MODEL.columns`, if `MODEL.rows` and `MODEL.tower` stand beside it. For a job in which the record has already expired, `predict` refuses an empty one, and `train` does until the expiry is off.

**Tests:** `tests/bugs/40-weighing-and-expiry/expiry_makes_predict_forget_the_columns.py` and `TrainCommandTest.ARecordOfColumnsThatHasExpiredIsMissed`.
