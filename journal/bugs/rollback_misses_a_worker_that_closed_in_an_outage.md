# A rollback missed a worker that had closed in an outage

Found by an independent test of the fixes. An evicted worker closed while the job restarted. A later rollback undid its own batches, and was not refused.

**Cause.** To end [a hang](evicted_worker_cannot_close_while_the_job_is_down.md), such a `close()` returned at once, so the job never heard that the worker had ended.
We had taken that for a cost, and it is lost data.

**Fix.** That change is undone. `close()` waits until the job has heard, or raises at its timeout.

**Cost.** The hang is open again.

**Test.** `tests/bugs/35-own-batches/rollback_misses_a_worker_that_closed_in_an_outage.py`.
