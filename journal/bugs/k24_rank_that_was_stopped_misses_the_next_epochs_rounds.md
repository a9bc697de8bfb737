# A rank that had been declared dead missed the next epoch's first rounds

**Found by** a review of the known limits. It was frozen while it validated.

**Cause.** Only parked workers were called back. The adapter also waited in three parts, so the late rank could pass before the others were called.

**Fix.** Dead waiters are called too, and a meeting is one wait that names the ranks it needs. See [the design](../meetings.md).

**Test.** `tests/bugs/37-barriers-and-stops/k24_rank_that_was_stopped_misses_the_next_epochs_rounds.py`, and `tests/ledger/meetings_test.cc`.
