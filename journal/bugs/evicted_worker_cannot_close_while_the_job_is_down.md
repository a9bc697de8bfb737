# An evicted worker could not close while the job was down

Found by an independent test of the fixes. In 0.8.0 its `close()` waited for nothing.

**Cause.** A dead worker now gives up its seats and reports its end, so that a rollback can name it. It waited for that without limit.

**Fix.** It has no step to settle, so it waits 10 s at most, and not at all if no coordinator can be reached. It then says on standard error that the job may take it for killed.

**Cost.** As after a kill, its barriers then wait for `idle_timeout`, and a later rollback does not name it as ended.

**Test.** `tests/bugs/47-waits/evicted_worker_cannot_close_while_the_job_is_down.py`.
