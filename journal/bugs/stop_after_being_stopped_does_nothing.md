# A stop from a stopped worker did nothing

**Found by** an independent test of the core. A worker trained the first phase and only validated the second. Its `stop_job()` returned, and the trainer went on.

**Cause.** The first request of a worker whose loop was stopped counted as a late copy of that stop, for ever.

**Fix.** It counts so only until a worker that has cleared the stop saves a step. After that the ledger refuses it, and the error says what to write for either meaning. Inside the adapter's `epochs()` all
ranks judge the same epoch, so a stopped rank's call is that stop.

**Rejected.** A new stop. A slow rank that had decided with the others makes the very same calls in the same order, and would end their next phase in silence.

**Test.** The script of this name in `tests/bugs/37-barriers-and-stops`, which follows the error's advice, and `tests/python/test_barriers.py`.
