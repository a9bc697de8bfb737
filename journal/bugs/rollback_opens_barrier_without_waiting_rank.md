# After a rollback, a barrier opened before a waiting rank had rejoined

**Found by** an independent test of the core. The other rank took lockstep clocks alone.

**Cause.** Only parked workers were called back, and a rollback had made this one dead.

**Fix.** Every waiter answers as a live member, whatever ended its last membership. See [the design](../meetings.md).

**Also.** Rejoining erased the refusal of a step. That now lasts until the worker asks for a step, so `PushRefused` still comes.

**Test.** `tests/bugs/37-barriers-and-stops/rollback_opens_barrier_without_waiting_rank.py`, and `tests/ledger/meetings_test.cc`.
