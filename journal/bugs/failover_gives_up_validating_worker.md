# After a change of coordinator, a barrier passed a worker that was validating

**Found by** an independent test of the core. A worker lost a step, went on, and was validating when the coordinator was replaced. The barrier gave it up after `idle_timeout`.

**Cause.** Only the coordinator's memory held that the worker had gone on since its death. Its successor saw a dead worker whose beats did not change, which is what a hung one looks like.

**Fix.** The worker says in its beat that it has gone on. It may have done so before it heard of its death, so the coordinator also tells it what it saw. Counting `paused()` as going on would have been simpler, but then `evict` could not free a barrier from a worker that hangs there.

**Test.** `tests/bugs/16-barrier/failover_gives_up_validating_worker.py`.
