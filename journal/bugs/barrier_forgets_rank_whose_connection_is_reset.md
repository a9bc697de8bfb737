# A reset connection took a rank off its barrier

**Found by** an independent test of the core. The rank had been declared dead, and was validating.

**Cause.** The coordinator erased a client that was no member and had hung up, and its barriers with it.

**Fix.** The seat is in the ledger, and is given up only after `idle_timeout`. See [the design](../meetings.md).

**Cost.** A kill looks the same, so it holds a barrier for as long.

**Test.** `tests/bugs/37-barriers-and-stops/barrier_forgets_rank_whose_connection_is_reset.py`.
