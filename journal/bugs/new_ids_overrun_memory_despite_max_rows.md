# New ids overran the memory despite `max_rows`

**Found by** an independent test of the system's limits. One clock took a nearly empty shard to 954 MB of 400, also at replay.

**Cause.** Rows that are evicted at the end of their round were counted nowhere.

**Fix.** Every row of a round counts as if it were new. A log that 0.10.0 left so names the memory that it needs. [The account](../room-for-rounds.md) has the choices and the cost.

**Test.** `tests/bugs/23-disk-and-memory/large_round_overruns_memory.py --new-ids` and `tests/python/test_stored_burst.py`.
