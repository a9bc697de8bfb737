# `train` reported success after a stop

Found by an independent test of the clients. Another model's script called `stop_job()`, and `train` exited with 0 after 2% of its data.

**Cause.** It took the end of its loop for the end of its pass, and never asked `stopped()`.

**Fix.** Its workers leave as usual, and the run then fails and says to run it again.

**Test.** `tests/bugs/49-clients-and-exports/stopped_train_reports_success.py`.
