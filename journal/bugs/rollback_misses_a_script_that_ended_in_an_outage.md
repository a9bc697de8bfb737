Closed in 0.10.0: see [the low-level worker is told](../low-level-worker-is-told.md).

# A rollback misses a script that ended in an outage

Found by an independent test of the fixes. It is open. A script that never closes its worker ends well while the job is down for over 10 s. A later rollback undoes its own batches, and is not refused.

**Cause.** At exit, `Worker::leave()` gives up after 10 s, so the job takes the worker for killed. A rollback counts on a killed worker to come back.

**What failed.** The exit waited with no limit, unless an exception had ended the script. The test passed, but a script that leaves its worker open past the end of `local_cluster()` then never ended.
Nor did one that ended by `sys.exit(1)`, which an exit handler cannot see. A worker cannot tell a job that restarts from one that stays down, and 0.8.0 promises 10 s here.
A worker that is a local variable leaves in its destructor, where such a wait would be worse.

**What it needs.** A new rule of the ledger: a rollback also lists the workers with own batches that are dead, or that do not come back while it awaits them, and refuses as for ended ones.
That would also refuse a rollback after a crash. [`sys.exit(0)` in a `with` block](rollback_misses_a_script_that_exited_in_an_outage.md) needs the same.

**Test.** `tests/bugs/35-own-batches/rollback_misses_a_script_that_ended_in_an_outage.py`.
