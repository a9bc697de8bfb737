# A rollback forgot a killed process whose name was in use

- **Found by:** an independent test of the operator's tools.
- **How it showed:** Day 1's process ended without `close()`, and day 2's took its name. A rollback past day 1 was not refused, and its batches were gone.
- **Cause:** A name's own batches counted as ended only if their process had closed, and left no cursor.
- **Fix:** They do however it ended. With a cursor, they do once the next process trains a pass without one.
- **Cost:** After a worker with no cursor has been restarted, a rollback to before that needs `--undo-ended`.
- **Test:** `test_a_names_next_process_does_not_stand_in_for_one_that_was_killed`.
