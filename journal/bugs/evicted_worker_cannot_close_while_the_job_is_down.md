Closed in 0.10.0: see [the low-level worker is told](../low-level-worker-is-told.md).

# An evicted worker cannot close while the job is down

Found by an independent test of the fixes. It is open. In 0.8.0 its `close()` waited for nothing.

**Cause.** A dead worker gives up its seats and reports its end, so that a rollback can name it. It waits for that until `close()`'s timeout.

**What failed.** It waited 10 s at most, and not at all if no coordinator could be reached.
A later rollback then [lost its batches in silence](rollback_misses_a_worker_that_closed_in_an_outage.md), which is worse, so that was undone.
A worker cannot tell a job that restarts from one that stays down.

**What it needs.** The wait can go only once [a rollback allows for the dead](rollback_misses_a_script_that_ended_in_an_outage.md), which is a new rule of the ledger.

**Test.** `tests/bugs/47-waits/evicted_worker_cannot_close_while_the_job_is_down.py`.
