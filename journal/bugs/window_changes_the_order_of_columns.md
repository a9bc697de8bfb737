# A window changed the order of columns, and refused a file that lacked one

**Found by** an independent test of the clients and connectors.

**Cause.** The first file, and the type of an absent column, were sought only in the window.

**Fix.** Both go by the whole listing.

**Test.** `test_columns_are_those_of_the_whole_folder_in_every_window` in tests/python/test_bad_days.py.
