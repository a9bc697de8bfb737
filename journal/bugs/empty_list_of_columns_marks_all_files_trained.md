# With columns=[], all files were saved as trained, with no batch

**Found by** an independent test of the clients and connectors.

**Cause.** A table with no columns has no rows, so its items were used up.

**Fix.** An empty list is refused.

**Test.** `test_an_empty_list_of_columns_is_refused` in tests/python/test_file_passes.py.
