# A spare with a full disk kept a slot from the healthy ones

**Found by** an independent test of the operator's tools. It exited and was restarted without end, and the shard stayed at two copies.

**Cause.** Any beat started a node's time away again, and restarts are never `replace_timeout` apart.

**Fix.** That time ends only when the replica serves, or has stayed up as long. A newcomer's second restart calls its move off, and the coordinator then tries other spares first.

**Test.** `tests/bugs/24-operator/failing_spare_blocks_replacement.py`.
