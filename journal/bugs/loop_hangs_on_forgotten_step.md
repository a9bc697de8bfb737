# A ticket stayed pending for ever after archiving and a rollback

Found by an independent test of the core. The loop waited at its end.

**Cause:** the checkpoint's archive lacked the worker, so its step's fate was unknown, and waits ignored that state.

**Fix:** after a rollback the checkpoint's position decides the fate. The restored archive now keeps that position for every worker that may be in a loop,
with or without a cursor. A wait for a fate that is still unknown raises an error.

**Tests:** `tests/bugs/15-cursors/loop_hangs_on_forgotten_step.py`, and `tests/python/test_disturbed_loops.py`.
