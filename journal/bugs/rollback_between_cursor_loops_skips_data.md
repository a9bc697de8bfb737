# A loop that had saved no step ignored a rollback

Found by an independent test of the core. Five of ten batches were never trained.

**Cause:** only a saved step of the same loop showed that the script uses cursors.

**Fix:** the worker remembers the cursor that the script last read or pushed, and which rollback it knew of then. A new loop raises `RolledBack` if a later one has moved it.
A loop that has raised it goes on raising it.

**Tests:** `tests/bugs/15-cursors/rollback_between_cursor_loops_skips_data.py`, and `tests/python/test_disturbed_loops.py`.
