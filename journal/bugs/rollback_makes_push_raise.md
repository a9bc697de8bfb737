# After a rollback, a push said that its table was dropped

Found by an independent test of the core. With archived records, 14 of 40 rollbacks ended the worker.

**Cause:** the session learnt a view's tables at once, and the worker's death only after a look-up in the archive.

**Fix:** it takes in both together.

**Tests:** `tests/bugs/15-cursors/rollback_makes_push_raise.py`.
