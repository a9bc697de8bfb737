# A snapshot showed a table half loaded

**Found by** an independent test of the core. A table that was dropped and declared again likewise gave its old rows.

**Cause.** The client asked its present catalog whether the table was whole, and replicas answer with whatever the pinned version had under that name.

**Fix.** A table's record has the version of its last starting rows. A snapshot refuses a table that was declared or loaded after it.
A rollback makes every record anew, which brought the half table back, so a snapshot also notes which tables were loading when it was taken.

**Tests.** The script of this name, `test_a_snapshot_refuses_a_later_table_of_the_same_name` and `test_a_snapshot_refuses_a_table_that_was_half_loaded_even_after_a_rollback`.
