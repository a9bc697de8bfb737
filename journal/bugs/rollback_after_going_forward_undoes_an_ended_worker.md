# A rollback after going forward undid an ended worker

**Found by** an independent test of the operator's tools. After a rollback and a return to the later checkpoint, the next rollback was not refused, and named nobody.

**Cause.** A rollback only ever lowered the version of a worker's last own batch.

**Fix.** Batches that a checkpoint brings back count as trained at that version. Taking the checkpoint's number would miss a rollback to a checkpoint from between the two. So a second rollback to the later checkpoint may ask for `--undo-ended` needlessly.

**Test.** `test_an_ended_workers_own_batches_are_not_forgotten` in `tests/python/test_rollback.py`.
