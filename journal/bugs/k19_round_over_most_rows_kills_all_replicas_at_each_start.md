# A round over most rows killed all replicas

**Found by** an independent test of the system's limits. One lockstep clock took a full shard past its memory, also at each replay.

**Cause.** Nothing limited the sum of a round.

**Fix.** A push waits for the next round, or is refused if it never could fit. [The account](../room-for-rounds.md) has the choices and the cost.

**Test.** `tests/bugs/23-disk-and-memory/large_round_overruns_memory.py`.
