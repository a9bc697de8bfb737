# A barrier waited for a worker that had been replaced

Found by an independent test.

**Cause:** the old process still sent heartbeats.

**Fix:** see [the barrier follows the ledger](barrier_passes_live_worker.md).

**Tests:** `tests/bugs/16-barrier/barrier_waits_for_replaced_worker.py`.
