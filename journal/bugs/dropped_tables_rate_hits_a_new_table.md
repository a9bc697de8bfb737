# A dropped table's rate hits a new table

**Found by** an independent test of dropped tables. One step of -1 at rate 1 gave 50.5.

**Cause.** A step names tables by number, and a new table takes a dropped one's. Only slices were checked, and this step had no rows of it.

**Fix.** A step says which version its worker had seen, and means no table that was declared later. Logged steps lack the field, so they replay as before. Numbers that are never used again would make every step's bitmap grow with each rollback.

**Cost.** A few bytes a step.

**Test.** `dropped_tables_rate_hits_a_new_table.py` in tests/bugs, and tests/ledger/weighing_test.cc.
