# The adapter hid a dropped step from `close()`

Found by an independent test of the clients. After a `break`, the script ended with success and its last step was not saved.

**Cause:** the adapter's own wait counted as the script's having seen the drop.

**Fix:** it waits with `Ticket::settle`, which leaves the drop unseen.

**Tests:** `tests/bugs/15-cursors/break_swallows_dropped_step.py`.
