# A cursor of 0.9.0 was overwritten unread

Found by an independent test of upgrades. Six batches of ten were trained twice.

**Cause:** a stateful source took a cursor that was not its own for no saved state.

**Fix:** a source's first loop is refused while the worker has a foreign cursor that the script has not read. The error for
`cursor=` names all of the step.

**Test:** `test_a_source_does_not_overwrite_an_old_cursor_that_the_script_has_not_read` in
`tests/python/adapter/test_state_upgrade.py`, on a job that 0.9.0 has stored.
