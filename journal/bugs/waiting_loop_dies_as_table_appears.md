# A waiting loop raised as its table appeared

**Found by** an independent test of the data sources.

**Cause.** An empty `_delta_log` counted as a table.

**Fix.** The loop waits until the log has a commit or a checkpoint.

**Test.** `waiting_loop_dies_as_table_appears.py` in tests/bugs.
