# An abandoned sum replaced acknowledged steps

**Found by** an independent test of recovery. The shards applied an old host group's sum in place of a new one.

**Cause.** The new history used the sum's key again.

**Fix.** Replicas take nothing from a client of another history. [The account](../giving-up.md#clients-of-the-abandoned-history) has the choices and the cost.

**Test.** `tests/bugs/33-recovery/abandoned_sum_replaces_acknowledged_steps.py`.
