# With columns=, a pass was full at 180,000 files

**Found by** an independent test of the clients and connectors.

**Cause.** Each file had a second entry, for its hash without the unread keys.

**Fix.** It has none. Entries that 0.10.0 made stay. See [the design](../what-a-pass-leaves-out.md).

**Test.** `test_columns_cost_the_record_of_a_pass_no_room` in tests/python/test_file_identity.py.
