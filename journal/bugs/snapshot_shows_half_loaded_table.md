# A snapshot showed a table half loaded

**Found by** an independent test of the core. A table that was dropped and declared again likewise gave its old rows.

**Cause.** The client asked its present catalog whether the table was whole, and replicas answer with whatever the pinned version had under that name.

**Fix.** A table's record has the version of its last starting rows. A snapshot refuses a table that was declared or loaded after it.

**Tests.** The script of this name, and `test_a_snapshot_refuses_a_later_table_of_the_same_name`.
