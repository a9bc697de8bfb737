# An excluded Delta file's rows returned through a compaction

**Found by** an independent test of the clients and connectors.

**Cause.** After a rollback to before its start, a pass began at the latest version, which had merged them into another file.

**Fix.** A first snapshot that lacks an excluded file is refused. Beginning at an older version would fail once its files are vacuumed.

**Test.** `test_a_table_is_not_begun_afresh_if_a_compaction_hides_an_excluded_file` in tests/python/test_bad_days.py.
