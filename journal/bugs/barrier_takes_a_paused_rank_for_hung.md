# A barrier took a paused rank for hung

**Found by** an independent test of the core. A rank was silent for a second inside `paused()`, and was declared dead. Its barrier opened without it while it validated.

**Cause.** A dead worker counted as hung for as long as it stayed in one task, whichever that was, and whatever it had died of.

**Fix.** Only a task for which a live worker can be declared dead counts: a step, or in lockstep the time between two. So a rank that pauses through a rollback keeps its seats too.
The ledger notes an eviction, which gives a worker up in any task.

**Test.** The script of this name in `tests/bugs/37-barriers-and-stops`, and `tests/sim/pauses_test.cc`.
