# `stop_job()` stopped nobody

Found by an independent test, with an evaluator that takes no steps.

**Cause:** a stop since the caller's last step is taken for the same decision, even if the caller had cleared it.

**Fix:** a cleared stop is over.

**Tests:** `tests/bugs/16-barrier/stop_job_does_nothing.py`.
