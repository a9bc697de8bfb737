# A barrier opened without a rank that had named it

**Found by** an independent test of the core. The rank was cut off for 3 s.

**Cause.** `barrier(name, 0)` returned before any coordinator had heard of it.

**Fix.** It returns once its seat is committed. See [the design](../meetings.md).

**Cost.** It takes a round, so with `timeout=0` its first call raises `Unavailable`.

**Test.** `tests/bugs/37-barriers-and-stops/barrier_opens_without_rank_that_named_it.py`, and the simulator's seeds with barriers.
