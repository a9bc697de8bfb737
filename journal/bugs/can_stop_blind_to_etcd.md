# `can-stop` said yes without seeing etcd

**Found by** an independent test of the operator's tools. With an operator's folder it allowed a second of etcd's three hosts to stop. It also said yes while another shard had stopped the job.

**Cause.** Such a folder lists no etcd, and a group that was missing counted as untouched. Groups that the named nodes did not touch were not looked at.

**Fix.** For a host or a zone, a folder without etcd is refused, with the folders that will do. A job that cannot commit gets a no.

**Cost.** Workers' and operators' folders answer only for single replicas and coordinators.

**Test.** `tests/bugs/24-operator/can_stop_blind_to_etcd.py`, `Maintenance.AFolderThatCannotSeeEtcd...` and `Maintenance.NothingIsStoppedAtTheCostOfAMajority`.
