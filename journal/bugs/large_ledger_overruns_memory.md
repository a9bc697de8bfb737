# A large ledger overruns the memory

**Found by** an independent test of the system's limits. With 2,500 cursors of 16 KiB, a replica with one row took 140 MB of 128.

**Cause.** The ledger counts against no limit, and each image copies it twice.

**Fix.** A replica counts its ledger three times among its tables, beyond 4 MB, so rows and rounds leave room for it. If records take a sixteenth of a full shard, longer cursors and a pass's new files are refused.
Below that share nothing is, since a shard that rows have filled must go on training. Archiving by size was no cure: the archive takes a third more than the records, and only grows.

**Left.** Joins and new passes are not refused, at a few hundred bytes each. A coordinator has no `memory_mb`, and is bounded only through the replicas'.

**Test.** `tests/bugs/23-disk-and-memory/large_ledger_overruns_memory.py`.
