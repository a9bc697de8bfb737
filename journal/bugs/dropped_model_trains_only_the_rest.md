# After an interruption and a drop, `train` trained only the rest

Found by an independent test of `train` and `predict`. The new model lacked a third of the examples, with exit code 0.

**Cause:** passes outlive tables. The check for dropped rows ran afterwards, and only if the run had trained nothing.

**Fix:** the declaration that creates the rows gives them one row with a random number, which is part of each pass's fingerprint. The job then refuses the pass to another model of that name. A table's id could not serve, since it is the hash of its name. A table of its own for the number could be left behind by a drop, and could not be made together with the rows.

**Left:** if the number expires with [no copy](train_cannot_resume_once_rows_expire.md), only the older check applies. The table counts one more row.

**Tests:** `tests/bugs/19-trainer-input/dropped_model_trains_only_the_rest.py` and `TrainCommandTest.ANewModelOfTheSameNameDoesNotPassForTrained`.

The script once failed in a run that had been started as a background job. That ignores SIGINT, and `train` inherited it. The script now restores the signal first.
