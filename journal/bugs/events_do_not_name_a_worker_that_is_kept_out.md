# `events` did not name a worker that was kept out

**Found by** an independent test of the core, which saw only its death and its return.

**Cause.** Only `status` had it.

**Fix.** The coordinator notes each join that it turns down, once.

**Test.** `FlappingWorker.CanStillLeaveAndIsLetInWhenNobodyElseWorks`.
