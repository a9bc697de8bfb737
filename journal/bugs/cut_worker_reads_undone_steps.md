# A cut worker's cached read showed steps that a finished rollback had undone

Found by an independent test of the core. It read 6 where the job held 1, in a step that was later dropped.

**Cause:** the cache trusted the worker's last view for any length of time.

**Fix:** a view is a lease of 2 s on cached and prefetched rows, and `restore --replace` returns no sooner than 2 s after it began. A lease on beginning steps would also have stopped every worker during a slow change of coordinator. The lease runs from a view's arrival, so it trusts that views are not delayed by seconds just before a cut.

**Cost:** a rollback's command takes at least 2 s, though the job goes on as soon as before. A worker that has no view for 2 s reads afresh.

**Tests:** `tests/bugs/12-reads-and-pushes/cut_worker_reads_undone_steps.py`.
