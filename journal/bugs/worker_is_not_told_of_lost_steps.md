# A worker was not told of lost steps

**Found by** an independent test of recovery. It waited until the job had made as many versions again.

**Cause.** The coordinator ignored its beats.

**Fix.** A confirmed coordinator answers them with its terms. [The account](../giving-up.md#clients-of-the-abandoned-history) has the choices and the cost.

**Test.** `tests/bugs/33-recovery/worker_is_not_told_of_lost_steps.py`.
