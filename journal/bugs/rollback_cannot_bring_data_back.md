# Data that a rollback does not train again

Three limits from the manual of 0.3.0, checked again. None is changed.

- Files that were removed cannot be trained. `restore` and the first worker name them (`test_a_rollback_trains_again_the_files_that_are_still_there`).
- A plain iterable goes on with its next batch. Iterating it again may go on where it was, so skipping to the checkpoint's place loses new data:
  that was [a bug](rollback_iterable_dataset_skips_new_batches.md). With cursors the loop raises `RolledBack` (`test_a_stream_with_cursors_is_told_to_begin_again`).
- An earlier pass stays open until a script loops over it again. Its items are not recorded as trained, the command names it
  (`test_a_damaged_checkpoint_leaves_the_job_alone_and_an_open_pass_is_named`), and `epochs()` raises `RolledBack`.
