# Parquet that was finished during a listing was trained twice

**Found by** an independent test of the passes over files. A writer closed the file while a worker imported pyarrow.

**Cause.** The size came from before the footer was written, and the rows from after.

**Fix.** A file is taken only if its inode, size and times are the same after it was opened as before.

**Test.** `parquet_finished_during_listing_trained_twice.py` in tests/bugs.
