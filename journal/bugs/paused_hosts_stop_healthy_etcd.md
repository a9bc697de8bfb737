# A paused `paceline host` cut off its healthy member of etcd

**Found by** an independent test of the fixes, before their release. With that process alone suspended on two machines, no step was saved. Before the relay, the job went on.

**Cause.** [The relay](../etcd-relay.md) was a thread of that process.

**Fix.** It is a process of its own, `paceline-node etcd-relay`, so no commit needs a supervisor. The host waits until it listens before it starts the member, since a joining member ends if its first dial fails.
A relay that dies is started again at the same ports, and its member runs on. One that hangs looks like a member that hangs, and both are replaced. The relay reads the job file for members that move.

**Cost.** One more process on each of etcd's machines. If that process alone stutters, its member's links are slow, and `status` does not name it.

**Test.** The script of this name, and `HostCommand.RestartsARelayWithoutItsMember`. Scripts that pause a whole machine now pause its relay too.
