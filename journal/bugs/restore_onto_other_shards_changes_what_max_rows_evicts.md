# A restore onto other shards changed what `max_rows` evicts

**Found by** an independent test of the checkpoints. From 2 shards onto 3, the same steps left other rows, though the manual excepted only whitening.

**Cause.** Each shard evicts from its own part of `max_rows`. One order for all shards would need them to agree in every round.

**Fix.** `restore` and `reshard` name the tables whose training depends on the number of shards, when they change it.

**Test.** `test_another_number_of_shards_names_the_tables_that_it_changes` in `tests/python/test_copies.py`.
