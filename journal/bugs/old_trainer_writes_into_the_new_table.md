# An old trainer writes into the new table

**Found by** an independent test of changed models. After a drop, a trainer with 37 rows trained a table of 10.

**Cause.** A trainer compared its model with the job's only after a rollback, and the servers do not know a hash size.

**Fix.** It compares each table whose identity has changed, before a step, an edit or a new version of the model. One that still fits is trained on. See [the design](../epochs-and-identities.md).

**Cost.** One read of the model's description after a drop or a rollback.

**Test.** `old_trainer_writes_into_the_new_table.py` in tests/bugs, and tests/python/adapter/test_model_overtaken.py.
