# A cut worker read undone steps from its neighbour or its own replica

Found by an independent test of the core, after the fix of [the same in the row cache](cut_worker_reads_undone_steps.md).

**Cause:** only the cache asked for a fresh view. A host group's copy, and a replica on the same side of the cut, answered by the reader's last one.

**Fix:** every read of a step waits for a view that is under 2 s old, which is the least that a rollback takes. The cache's own check is gone.

**Cost:** a worker that has heard no coordinator for 2 s waits in its next read, where it went on until its window was full.

**Test:** `tests/bugs/12-reads-and-pushes/cut_host_group_reads_undone_steps.py`.
