# close() missed the rollback of a loop that was left

**Found by** an independent test of the adapter. The script ended well with 15 of its 20 steps undone.

**Cause.** A loop that was left had its steps noted only by the next loop, edit or epoch.

**Fix.** Each push is noted, and `close()` checks the last against the job.

**Test.** `close_misses_rollback_of_a_loop_left_by_break.py` in tests/bugs.
