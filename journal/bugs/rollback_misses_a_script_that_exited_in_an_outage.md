# A rollback missed a script that had exited in an outage

Found by an independent test of the fixes. A script called `sys.exit(0)` in its worker's `with` block while the job restarted. A later rollback undid its own batches, and was not refused.

**Cause.** The block took that exit for an error, and gave up on the job after 10 s. So the job took the worker for killed.

**Fix.** After the script's own `sys.exit(0)`, the block waits as at its end. An exit in a signal's handler or in an `except` clause keeps the short wait, since it may answer Ctrl-C or the outage itself.

**Cost.** Such an exit waits for as long as the job is down, and says so after 20 s.

**Tests.** `tests/bugs/35-own-batches/rollback_misses_a_script_that_exited_in_an_outage.py`, and the scripts that are cut short in `tests/python/test_processes.py`.
