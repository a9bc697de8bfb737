# A rollback ended the warning of a damaged file

**Found by** an independent test of the data sources.

**Cause.** The worker remembered a fault that the job had forgotten.

**Fix.** A rollback clears its failures, so each bad file is read and named once more.

**Test.** `rollback_ends_warning_of_damaged_file.py` in tests/bugs.
