# `assign` after `close` is refused

**Found by** an independent test of the clients. It said `worker is closed` for a table that the worker had not used.

**Cause.** Python asked the job for each new name, which a closed worker cannot do.

**Fix.** It takes [the table that the library knows](name_keeps_its_shape_across_a_rollback.md), which was any that was whole when the worker closed. [Later ones](assign_after_close_refuses_a_later_table.md) followed.

**Cost.** None.

**Test.** `assign_after_close_is_refused.py` in tests/bugs.
