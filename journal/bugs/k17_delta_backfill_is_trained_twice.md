# A backfill of part of a Delta partition was trained twice

**Found by** an independent test of the data sources.

**Cause.** Only an emptied partition was owed rows.

**Fix.** Any commit that leaves a partition with fewer rows leaves a debt. A plain count would set aside the next append
after every small delete, so a file is trained if the log's ranges prove that it shares no row with the deleted files.
Where they prove nothing, new rows are set aside until the debt is paid. A loop no longer raises because all of a
table's files are rewrites.

**What is left.** A backfill with a new time or id in every row counts as new rows. So does one that comes after other
set-aside appends have paid the debt, or whose partial delete lies in a gap of the log.

**Test.** `k17_delta_backfill_is_trained_twice.py` in tests/bugs.
