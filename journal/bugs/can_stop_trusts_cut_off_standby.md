# `can-stop` counted a standby that was cut off

**Found by** an independent reading of the operator's tools. It said yes to stopping every coordinator but one that reached no other host.

**Cause.** A coordinator counted if it answered the operator.

**Fix.** A standby says whether it reaches etcd and a majority of each shard. `can-stop` and `restart --rolling` count only those that do.

**Test.** `tests/bugs/24-operator/can_stop_trusts_cut_off_standby.py`.
