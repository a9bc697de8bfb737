# `table set` can destroy the adapter's records

**Found by** an independent test of the tables. An expiry on `paceline.model` made the job forget the model's description.

**Cause.** The command took any table.

**Fix.** It refuses an expiry or a `min_count` for Paceline's own.

**Test.** `test_the_adapters_own_tables_cannot_be_made_to_forget` in tests/python/test_table_commands.py.
