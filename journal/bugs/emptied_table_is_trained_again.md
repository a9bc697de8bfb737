# An emptied Delta table was trained again when it was refilled

**Found by** an independent test of the data sources.

**Cause.** The debt was kept under keys of the old partition columns, counted a file with no statistics as one row, and
missed a refill that began in a gap.

**Fix.** A change of partition columns makes the debt the whole table's. Rows are counted by footers, or else as all
that the pass has. A partition with no proved file after a gap owes the rest of the largest partition. Both estimates
can set aside too much.

**Test.** `emptied_table_is_trained_again.py` in tests/bugs.
