# A hung worker stopped the fleet at the epoch's end

Found by an independent test. It had been declared dead, and `evict` could not help.

**Cause:** its native thread still sent heartbeats.

**Fix:** see [the barrier follows the ledger](barrier_passes_live_worker.md).

**Tests:** `tests/bugs/16-barrier/hung_worker_blocks_epoch_barrier.py` and `test_a_barrier_gives_up_an_evicted_worker_that_hangs_until_it_goes_on`.
