# Two columns of one name stopped the pass

**Found by** an independent test of the data sources.

**Cause.** Choosing the column raised KeyError, which names no file.

**Fix.** A file is unusable if a column that is read occurs twice. Without `columns=`, a join of batches used to drop
one of them.

**Test.** `column_named_twice_stops_the_pass.py` in tests/bugs.
