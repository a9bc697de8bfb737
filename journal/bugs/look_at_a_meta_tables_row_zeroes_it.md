# A look at a meta table's row zeroes it

**Found by** an independent test of the PyTorch adapter. `print(weight[5])` made that row start at zero, and a row that the script zeroed got its `values=` all the same.

**Cause.** Indexing made a row of zeros for the script to write to, whether it wrote or read. Given values were then uploaded after those rows.

**Fix.** Indexing gives an `UndrawnRow`, which can be overwritten whole and refuses all else. Its values cannot be given yet, since the table's name seeds them. Rows that the script sets are left out of `values=`.

**Test.** `look_at_a_meta_tables_row_zeroes_it.py` in tests/bugs, and tests/python/adapter/test_tables_starting_rows.py.
