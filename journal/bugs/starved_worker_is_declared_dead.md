# A starved worker is declared dead

**Found by** its authors, who had noted it as a limit. A worker that got no core amid a step had that step dropped.

**Cause.** Silence is all that the coordinator sees of a dead worker, too.

**Open.** No timeout tells the two apart. A loop over batches repeats the step, so it loses nothing. Lockstep now [waits ten seconds](../judging-workers.md).

**Test.** `tests/bugs/50-gray-failures/starved_worker_is_declared_dead.py`.
