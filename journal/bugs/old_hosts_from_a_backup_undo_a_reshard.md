# Old hosts from a backup undid a reshard

An independent test of resharding found it. The machines of etcd and the old servers came back from before the move. The job went on from there, though all new servers ran.

**Cause.** Coordinators dropped every message of another layout, and no recovery asked the next servers.

**Fix.** See [the design](../forgotten-reshards.md).

**Test.** `Reshard.OldHosts*`.
