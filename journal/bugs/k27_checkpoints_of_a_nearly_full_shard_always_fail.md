# Checkpoints of a nearly full, busy shard always failed

**Found by** an independent test of the system's limits. Each attempt lost its image.

**Cause.** An image could only give way.

**Fix.** After two losses the source keeps it, and holds its rounds back. [The account](../room-for-rounds.md) has the choices and the cost.

**Test.** `tests/bugs/23-disk-and-memory/busy_full_shard_cannot_be_copied.py`.
