# A barrier that was used again stranded a rank

**Found by** an independent test of the core. One rank passed and went back to 0 before the other had heard.

**Cause.** Nothing remembered that the barrier had opened.

**Fix.** A seat stays open until its own worker moves it. See [the design](../meetings.md).

**Test.** `tests/bugs/37-barriers-and-stops/barrier_used_again_strands_a_rank.py`, and `tests/ledger/meetings_test.cc`.
