Closed in 0.10.0: see [the low-level worker is told](../low-level-worker-is-told.md).

# A rollback misses a script that exited in an outage

Found by an independent test of the fixes. It is open. A script calls `sys.exit(0)` in its worker's `with` block while the job restarts. A later rollback undoes its own batches, and is not refused.

**Cause.** The block gives up on the job after 10 s, so the job takes the worker for killed.

**Tried, and undone.** The block waited with no limit after such an exit, unless it came from a signal's handler or an `except` clause. That was a guess at why the script exits.
Usual handlers of SIGTERM were not recognised, and then hung for as long as the job was down, as when a scheduler ends servers and workers together. So did an exit after a `close(timeout)` that had timed out.

**What it needs** is [a rule of the ledger](rollback_misses_a_script_that_ended_in_an_outage.md).

**Tests.** `rollback_misses_a_script_that_exited_in_an_outage.py` is open. `exit_in_a_handler_waits_for_a_job_that_is_down.py`, `exit_after_a_timed_out_close_waits_for_ever.py` and `tests/python/test_processes.py` guard against the hangs.
