# A rollback in a restored job undid an ended worker's batches

- **Found by:** an independent test of checkpoints.
- **How it showed:** A job was rebuilt from Monday's checkpoint. A rollback to Sunday's was not refused, though it undid the own batches of a worker that had ended.
- **Cause:** The ledger knows own batches by version, and a restore into a new job brought none.
- **Fix:** A checkpoint's own batches count as trained at its restore. That alone would refuse a rollback to Monday's checkpoint itself. So the ledger also notes the version and the term of their latest, and any checkpoint of that history keeps them.
  We had thought that batches must be tracked by progress. But two histories can reach the same progress, and weightless steps add none.
- **Cost:** A checkpoint of a third job that was restored from the same one is not known to keep them, and needs `--undo-ended`.
- **Test:** `tests/bugs/34-folders-and-checkpoints/rollback_in_a_restored_job_undoes_an_ended_worker.py`, and `test_own_batches_through_restores.py`.
