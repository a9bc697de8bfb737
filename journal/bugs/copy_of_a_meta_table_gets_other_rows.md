# A copy of a meta table gets other rows

**Found by** an independent test of the PyTorch adapter. A target network differed from its source in every untrained row.

**Cause.** A table's name seeds its rows, and a load or a wrapper changed the name.

**Fix.** `tables/seeding.py` checks each table that is about to be made. One that was loaded under another name brings all its rows, or if it is vast, is refused with the `names=` to write.
Two copies of one undrawn table are refused, and so is an edit that copies one vast table to another. A seed apart from the name would allow those, but would be a new option of the tables and their stored form.

**Test.** `copy_of_a_meta_table_gets_other_rows.py` in tests/bugs, and tests/python/adapter/test_tables_starting_rows.py.
