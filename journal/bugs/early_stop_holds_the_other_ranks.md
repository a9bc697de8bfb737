# An early stop holds the other ranks for `start_timeout`

Found by an independent test of the fixes, before their release. It is open.

**Cause.** A stopped rank that has paused before a clock now keeps its place in it, since it may yet clear the stop. Without that, [a rank trained alone](stop_cleared_after_a_barrier_breaks_lockstep.md), which is worse.

**Considered.** Parking a rank that asked for the stop itself brings that back for ranks that decide together. The coordinator would have to know that all who wait are stopped too.

**Test.** `tests/bugs/37-barriers-and-stops/early_stop_holds_the_other_ranks.py`.
