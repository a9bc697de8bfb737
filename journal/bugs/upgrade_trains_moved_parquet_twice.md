# After an upgrade, moved Parquet and a Delta backfill were trained again

**Found by** an independent test of upgrades from 0.8.0. A trained file moved from `state=new/` to `state=done/`, a key that
`columns=` left out, and all of its rows were trained again. So were the rows that came back after a partial delete.

**Cause.** The records of 0.8.0 lack what this release goes by. A file's
[hash without the unread keys](k16_parquet_moved_to_a_done_folder_is_trained_twice.md) is noted only at a read, and a file with
a known stamp is not read. A `columns=` that was added later had the same effect. A Delta cursor with no `thinned` was taken
for one that had seen no partial delete.

**Fix.** A file's stamp now covers its unread keys, so it is read once more when they change. A cursor with no `thinned` is
completed from the table's log, and saved at once. The replay starts at the latest version that had just as many rows as the
pass had taken by then, or else at the log's oldest. Always starting at the oldest would set appends aside for rows that were
deleted before the pass began.

**Cost.** Files under an unread key are hashed once more after the upgrade, and at each survey if the workers of one pass leave
out different keys. A trained file that has none of the chosen columns is named at that read. The replay loads each version
twice. Where it finds no start, it may owe too many rows, and appends are then set aside and named.

**Open.** A file that moves before that read, and a delete that has left the log, leave nothing to learn from: the job has
only a hash over the bytes and the old value together. `first_loop_comes_too_late_to_learn.py` shows both.

**Tests.** `upgrade_trains_moved_parquet_twice.py` in tests/bugs, and `test_stored_deletes.py` and `test_file_identity.py` in
tests/python. The Parquet case has no fixture, since unpacking one changes the stamps, which hides the bug.
