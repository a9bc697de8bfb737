# `drain` refused a zone with two replicas of a shard

**Found by** an independent test of recovery. It said that another move was under way.

**Cause.** The second move was refused because of the first in the same draft.

**Fix.** All are planned, to see that spares suffice and no zone gets a majority. One a shard starts, and the command's repeats start the rest. It costs nothing.

**Test.** `tests/bugs/33-recovery/drain_refuses_zone_with_two_replicas.py`.
