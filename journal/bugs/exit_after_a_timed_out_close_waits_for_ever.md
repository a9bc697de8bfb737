# An exit after a `close()` that had timed out waited for ever

Found by an independent test of the fixes, before their release. It came with [an attempt that is undone](rollback_misses_a_script_that_exited_in_an_outage.md).

**Test.** `exit_after_a_timed_out_close_waits_for_ever.py`.
