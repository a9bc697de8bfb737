# An old view renewed a worker's lease

Found by an independent test of [the lease](cut_host_group_reads_undone_steps.md). A worker that was paused during a rollback then read undone steps. So
did one whose name had been archived.

**Cause:** the lease ran from the moment that a view was taken from the socket, where it may have waited through the pause. It was also renewed by a
view whose ledger still waited for the lookup of the worker's name, or that had none.

**Fix:** a view names the worker's latest beat, and the lease runs from when that was sent. It is renewed only once the view's ledger is the worker's.

**Cost:** a worker whose round trip to the coordinator takes over 2 s reads nothing meanwhile.

**Tests:** `paused_worker_reads_undone_steps.py` and `forgotten_worker_reads_undone_steps.py` in tests/bugs/12-reads-and-pushes.
