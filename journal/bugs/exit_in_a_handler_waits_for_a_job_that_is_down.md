# An exit in a signal's handler waited for a job that was down

Found by an independent test of the fixes, before their release. It came with [an attempt that is undone](rollback_misses_a_script_that_exited_in_an_outage.md).

**Test.** `exit_in_a_handler_waits_for_a_job_that_is_down.py`.
