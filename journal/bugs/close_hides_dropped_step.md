# `close()` hid a dropped step of an archived worker

Found by an independent test of the core. The block ended normally, and the ticket said `dropped`.

**Cause:** a view that waits for a look-up in the archive is taken in with a read's reply, and pushes were settled only on messages that are views.

**Fix:** they are settled whenever the version moves. A step whose fate the job has forgotten is reported too.

**Tests:** `tests/bugs/15-cursors/close_hides_dropped_step.py`.
