# An old worker's stop ended the restarted run

**Found by** an independent test of recovery. Its command ran once the job reached the version that it had seen.

**Cause.** The coordinator compared only versions.

**Fix.** It takes nothing from a beat of another history. [The account](../giving-up.md#clients-of-the-abandoned-history) has the choices and the cost.

**Test.** `tests/bugs/33-recovery/old_workers_stop_ends_the_restarted_run.py`.
