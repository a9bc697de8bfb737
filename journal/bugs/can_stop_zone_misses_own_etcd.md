# `can-stop ZONE` missed the members of the user's own etcd

**Found by** an independent test of the operator's tools. Two of three members ran on the hosts of one zone. `can-stop` of those hosts said no, and of their zone yes.

**Cause.** The job file gives such an etcd's endpoints no zone.

**Fix.** An endpoint takes the zone of the job's nodes on its host.

**Test.** `tests/bugs/24-operator/can_stop_zone_misses_own_etcd.py`.
