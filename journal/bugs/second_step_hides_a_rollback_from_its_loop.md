# A second step hid a rollback from its loop

**Found by** an independent test of the core. A loop's body scored in a nested loop, or called `begin()`, just after a rollback. The outer loop went on, and 15 batches were missing.

**Cause.** The loop took the name's present position for the checkpoint's. Any step after the rollback raises that position.

**Fix.** The worker notes the position that each rollback gives it, before any later step can be pushed (`_step_history.py`). Those positions link its steps into a tree, so it knows of each
step whether the job has it, after any number of rollbacks in either direction. Loops ask that, and so does the adapter, which compared positions in the same way.

**Cost.** One more call into the library for each step.

**Test.** The script of this name in `tests/bugs/35-own-batches`, and `tests/python/test_rollback_loops.py`.
