# A dead etcd disk defeated `go-on`

**Found by** an independent test of recovery. `status` named no machine, and the command had no effect.

**Cause.** The host answered, but never offered a record.

**Fix.** It publishes nothing while it cannot read its folder. [The account](../giving-up.md#naming-a-machine) has the choices and the cost.

**Test.** `tests/bugs/33-recovery/dead_etcd_disk_defeats_go_on.py`.
