# Retired machines founded a second etcd

An independent test of spare machines found it. Three came back from their first image. Two coordinators with two records then deposed each other without end.

**Cause.** The replicas restored the second record, and nothing told its holder to stand down.

**Fix.** That record names the retired servers, so [the same rule](retired_machines_coordinator_keeps_a_spare_out.md) ends its term before it commits. The job has a few failovers meanwhile. It does not cover machines that a reshard had left without servers before they were replaced, since only etcd's record says that those have gone.

**Test.** The same story tests the rule. The simulator has one etcd, so the whole case was run only on real processes.
