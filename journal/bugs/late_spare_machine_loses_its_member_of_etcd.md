# A late spare machine lost its member of etcd

An independent test of spare machines found it. After `go-on` without the machine, its servers could take slots again, but its member took no seat.

**Cause.** Retirement was the only way to stop the hosts from waiting for a spare member.

**Fix.** It is [released](../released-spares.md), as its servers are.

**Test.** The script of this name, and `SpareMachines.OneThatIsLateIsAwaitedUntilItIsGivenUpAndAgainOnceItIsBack`.
