# Lowering `max_rows` killed all replicas

**Found by** an independent test of the system's limits. They passed their memory by half, also at each replay.

**Cause.** All rows that were to go were lined up at once, at 48 bytes each.

**Fix.** A search lines up a sixteenth of the table at most. The same rows go.

**Test.** `tests/bugs/23-disk-and-memory/lowering_max_rows_overruns_memory.py`.
