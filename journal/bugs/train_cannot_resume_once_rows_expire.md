# `train` could not resume once its rows had an expiry

Found by an independent test of the operator's tools. After `table set click.rows expire_after=100`, an interrupted run, a rerun and `--epochs 2` were all refused as if the model had been dropped. It was a regression of this release.

**Cause:** nobody pushes to the row with the model's random number, so it expired. The passes then had no fingerprint, and the job now refuses such a pass if it was finished or left.

**Fix:** the record of the columns, which cannot expire, has a copy of the number. So a dropped model is still told from this one. A model with no copy, of an earlier release or of `--synthetic`, says that it resumes, since its pass's name stands for the data.

**Not tried:** a zero pushed to that row in each step, which would go through the optimizer and the rounding.

**Tests:** `tests/bugs/40-weighing-and-expiry/train_cannot_resume_once_rows_expire.py`, and the two `TrainCommandTest`s of an expired number.
