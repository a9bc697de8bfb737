# A second barrier took a worker off the first

**Found by** an independent test of the core. A rank passed both barriers alone.

**Cause.** The client kept one place for all of a script's barriers.

**Fix.** It has a seat at each, until `leave_barrier()`. See [the design](../meetings.md).

**Cost.** A script that left a barrier by naming another must now call `leave_barrier()`.

**Test.** `tests/bugs/37-barriers-and-stops/second_barrier_name_opens_the_first.py`, and `tests/ledger/meetings_test.cc`.
