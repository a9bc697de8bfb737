# A batch across two files drops a time zone

**Open.** Found by an independent test of the fixes for files. A row's day and hour depend on where its batch is cut. Its instant does not.

**Cause.** A cast between zones can be undone, so it is taken to keep the values.

**Failed.** To end such a batch with its file [lost rows](two_names_of_utc_lose_rows_with_drop_last.md).

**Test.** The script of this name.
