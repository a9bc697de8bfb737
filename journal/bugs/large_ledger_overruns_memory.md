# A large ledger overruns the memory

**Found by** an independent test of the system's limits. With 2,500 cursors of 16 KiB, a replica with one row took 140 MB of 128.

**Cause.** The ledger counts against no limit, and each image copies it twice.

**Open.** There was no time for a fix. Its size would have to join the shard's, and steps with cursors would have to be refused.

**Test.** `tests/bugs/23-disk-and-memory/large_ledger_overruns_memory.py`.
