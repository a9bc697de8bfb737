# A change to another table made a repeated `assign` apply twice

Found by an independent test of the core. The second application erased a step that was acknowledged in between.

**Cause:** a repeat counted as a new write if any table had been dropped or altered since the first attempt ran, in case that had undone it.

**Fix:** only a rollback, or the drop of a table that the call writes, undoes an assignment.

**Test:** `tests/bugs/06-timed-out-commands/table_change_repeats_timed_out_assign.py`.
