# Retired machines founded a second etcd

An independent test of spare machines found it. Three came back from their first image. Two coordinators with two records then deposed each other without end.

**Cause.** The replicas restored the second record, and nothing told its holder to stand down.

**Fix.** That record names the retired servers, so [the same rule](retired_machines_coordinator_keeps_a_spare_out.md) ends its term before it commits. The job has a few failovers meanwhile. Machines that a reshard had left without servers [needed more](machines_without_servers_found_a_second_etcd.md).

**Test.** The same story tests the rule. The simulator has one etcd, so the whole case was run only on real processes.
