# A rollback ended `train --curve`

Found by an independent test of the clients. The run failed with "unknown table".

**Cause.** Only the steps followed a rollback to before the model. The curve read it before the workers had made it again, and so could a worker that was starting.

**Fix.** The curve leaves that point out, with a warning, and looks the tables up for each one. A worker whose start meets a rollback starts again, which `StartingTrainer.*` tests.

**Test.** `tests/bugs/49-clients-and-exports/rollback_ends_a_train_that_draws_a_curve.py`.
