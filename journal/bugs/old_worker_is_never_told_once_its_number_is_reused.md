# An old worker was never told once its number was reused

**Found by** an independent test of recovery. Its connection was closed at each beat.

**Cause.** The beat was checked against a ledger of another history.

**Fix.** Its history is compared first. [The account](../giving-up.md#clients-of-the-abandoned-history) has the choices and the cost.

**Test.** `tests/bugs/33-recovery/old_worker_is_never_told_once_its_number_is_reused.py`.
