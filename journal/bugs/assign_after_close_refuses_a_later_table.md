# `assign` after `close` refuses a later table

**Found by** its authors, who had noted it as a limit. It says that the worker is closed.

**Cause.** Python and the library both take [the tables that the closed connection knew](assign_after_close_is_refused.md).

**Open.** Both would have to look the table up in a new connection.

**Test.** `tests/bugs/49-clients-and-exports/assign_after_close_refuses_a_later_table.py`.
