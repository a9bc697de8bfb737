# A rank that only asked at a barrier never came to it

**Found by** an independent test of the core. It asked with `timeout=0` after each push.

**Cause.** The call first waited for all pushes, and timed out before it had announced anything.

**Fix.** The move is queued at once, behind the steps that were pushed before the first call. See [the design](../meetings.md).

**Test.** `tests/bugs/37-barriers-and-stops/polled_barrier_never_opens_in_a_loop.py`, and the simulator's seeds with barriers.
