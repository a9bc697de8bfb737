# A known table waited for the coordinator

Found by an independent test of the fixes. With `timeout=0`, `table()` and a second declaration raised, and while the job was down they waited. Release 0.8.0 answered.

**Cause.** Both had begun to ask the job whether the table was dropped, and needed its answer.

**Fix.** They still ask. They go by what they know at their timeout, after 2 s, or at once if no coordinator can be reached. If the table was dropped meanwhile, its next use raises.

**Test.** `tests/bugs/47-waits/known_table_waits_for_the_coordinator.py`.
