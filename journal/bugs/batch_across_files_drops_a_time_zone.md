# A batch across two files dropped a time zone

**Found by** an independent test of the fixes for files. A row's day and hour depended on where its batch was cut. Its instant did not.

**Cause.** A cast between zones can be undone, so it was taken to keep the values.

**Fix.** A batch ends with its file where the zones differ. The usual names of UTC count as one zone, as does none, since the hours stay.

**Failed.** The first such fix compared the names alone, and [lost rows](two_names_of_utc_lose_rows_with_drop_last.md) until `drop_last` [kept such batches](drop_last_skips_the_ends_of_unlike_files.md).

**Tests.** The script of this name, and `test_times_share_a_batch_only_if_they_keep_their_hours`.
