# A rollback sent an archived worker with no name to its first batch

Found by an independent test of the core. Four batches were applied twice.

**Cause:** the restore looked for positions by name, and a default name is archived under its member.

**Fix:** it also decodes the default names' records, and takes each name's latest.

**Tests:** `tests/bugs/15-cursors/rollback_unnamed_worker_retrains_from_start.py`, and `tests/python/test_disturbed_loops.py`.
