# Releasing a spare, and retiring it

**The problem.** A spare member of etcd had one way out of the hosts' waiting: retirement, once all servers beside it were released and its host was silent. That was too final for
[a machine that was only late](bugs/late_spare_machine_loses_its_member_of_etcd.md), and out of reach for [a host with no server](bugs/drained_host_is_awaited_after_a_reshard.md).
A spare machine that was lost unused was never let go at all.

**Why there must be two ways.** Disks from the time when a machine was let go do not wait for it. If it then returns, takes a role, and is the only good disk after a power cut, the others go on without it.
They cannot tell that from its being lost for good. So a machine that is let go either gets no role again, or somebody has agreed to that risk.

| option | verdict |
|---|---|
| Retire after `replace_timeout` in every case | A drained host would be awaited for that long, and a late one lost for good |
| Release after `replace_timeout`, and take it back when it returns | One good disk would no longer be enough, and nobody would have agreed |
| A list of absent members in the commit record | A second list beside the servers' releases, which the replicas would not keep |
| **The operator releases, and time retires. Members have entries among the servers' releases** | Chosen. No format changes |

`drain` and `go-on` name a spare member as they do a server. It is away while its host is silent, and a founding skips it only if the highest record that it hears says so.
A spare machine that nobody has spoken for is retired after `replace_timeout`, as a used one is, with three exceptions: it has never been heard, since it may have just been added to the job file.
Or a shard lacks a replica, since it would then be needed. Or the job has had [an outage](bugs/outage_uses_up_spares.md).

**What it costs.** An unused spare machine that reboots for longer than `replace_timeout` is now retired, where it used to be awaited. Draining it first avoids that.
The hosts go on asking a released spare's host, so while that is black-holed each of their turns takes a second longer. A retired one was not asked.

**The replicas learn who has left.** A member that leaves is marked as retired among the releases too. A record that is restored from the replicas thus tells its coordinator that
[it has the wrong etcd](bugs/machines_without_servers_found_a_second_etcd.md). We did not restore the successions themselves: hosts would act on several changes of seat at once, and their rules are safe only for one.
