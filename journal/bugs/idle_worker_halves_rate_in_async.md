# In async, an idle worker scaled down everyone's steps for good

Found by an independent test. Beside one connected worker that did not train, SGD moved 0.5 for 1.

**Cause:** a clock's weight counted every live worker, and nobody is parked in async.

**Fix:** from ledger rules 4, a live worker is left out of it once it has taken no step for `start_timeout` and for four clocks. Parking it would have missed one that hangs inside a step, and time alone would take a fleet with long steps for idle.

**Tests:** `tests/bugs/13-weighing/idle_worker_halves_rate_in_async.py`, `Weighing.AWorkerThatIdlesCountsForTheStartTimeoutAndAgainOnceItPushes` and `Weighing.WorkersWhoseStepsOutlastTheStartTimeoutAreNotIdle`.
