# A barrier waited for twice its timeout

**Found by** an independent test of the core. `barrier(timeout=5)` raised after 9.5 s.

**Cause.** The wait for pushes and the wait for the others each got the whole timeout.

**Fix.** There is one wait, since the move itself follows the pushes. See [the design](../meetings.md).

**Test.** `tests/bugs/47-waits/barrier_waits_twice_its_timeout.py`.
