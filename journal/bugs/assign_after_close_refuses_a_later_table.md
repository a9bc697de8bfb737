# `assign` after `close` refused a later table

**Found by** its authors, who had noted it as a limit. It said that the worker was closed. A table that was made again in another shape was refused for its shape.

**Cause.** Python and the library both took [the tables that the closed connection knew](assign_after_close_is_refused.md).

**Fix.** The library takes them from the new connection that carries the values. Python looks them up in one of its own.

**Cost.** One more connection for each such call in Python. If `close()` has raised `StepDropped`, Python still takes the tables of that time.

**Test.** `tests/bugs/49-clients-and-exports/assign_after_close_refuses_a_later_table.py`.
