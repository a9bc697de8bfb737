# A file that lacked 200 columns stopped the pass

**Found by** an independent test of the data sources.

**Cause.** The schema of its absent columns was over the size of a part's details.

**Fix.** A long schema is not stored. The types come from the other files when the part is opened, or are null if those
are gone.

**Test.** `file_without_many_columns_stops_the_pass.py` in tests/bugs.
