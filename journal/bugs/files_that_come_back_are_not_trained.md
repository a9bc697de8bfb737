# Files that were away for two seconds were not trained

**Found by** an independent test of the data sources.

**Cause.** A part's stamp was distrusted for a minute, even if its file was only missing.

**Fix.** A stamp that a listing lacks is forgotten, and the pause begins at one second. See [the
design](../failed-reads.md).

**Test.** `files_that_come_back_are_not_trained.py` in tests/bugs.
