# Machines without servers founded a second etcd

It was what remained of [the case with servers](retired_machines_found_a_second_etcd.md). A reshard had left three machines with only coordinators and etcd. They were replaced, and came back from their first image.

**Cause.** A coordinator stood down only if the servers beside it were retired. That its member had left was only in the true etcd's record.

**Fix.** [The replicas keep that too](../released-spares.md). A coordinator whose member has left stands down if its machine has no server, or if its etcd still seats that member.
The three still found their etcd, since nothing can tell them not to, and cost a few failovers before its record is restored.

**Test.** The script of this name, and `ReturningMachines.ThatAReshardLeftWithoutServersNeverLeadOnceTheyAreReplaced`.
