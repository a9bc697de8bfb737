# A reshard of narrow rows overran the memory

**Found by** an independent test of the system's limits. The old replicas reached 530 MB of 400.

**Cause.** The changed keys and the lists of copied rows were not counted, and idle buffers did not give way to them.

**Fix.** Both count, the copy is given up if they do not fit, and buffers follow the heap within 10 ms. [The account](../room-for-rounds.md) has the choices and the cost.

**Test.** `tests/bugs/23-disk-and-memory/busy_full_shard_cannot_be_copied.py --narrow`.
