# One command for each host

An operator had to start etcd by hand, with eight flags that the guide left out, and then enable a unit for each node. A member
that lost its disk took three `etcdctl` steps in the right order. Slurm and Kubernetes had nothing to call.

## Who supervises

| option | verdict |
|---|---|
| Generate a systemd unit for each node and for etcd | Nothing for Slurm or Kubernetes, and nobody to heal etcd |
| All of a host's nodes as threads of one process | One crash takes several replicas, and etcd is a process anyway |
| **A supervisor with child processes** | The same command under systemd, `srun` and a pod |

The nodes then share one control group. A server used to take a group's limit as its own unless the job was local, so four
servers in a 32 GB pod would each have planned for 32 GB. The supervisor tells them that they share it.

## An empty folder

This section and the next describe f37126a. [The rule that replaced theirs](#no-member-runs-from-its-disk) follows them.

To etcd, the first day and a lost disk look alike. Starting a member empty under its old identity is unsafe, since it has forgotten
its votes. A local cluster tells the two apart by a mark in the job's folder, but a host's mark is lost with its disk.

| option | verdict |
|---|---|
| The operator says which, as with etcd's `--initial-cluster-state` | The command differs between the first start and later ones, which a pod or a unit cannot do |
| Found a cluster whenever no majority answers | Unsafe in just the case that matters: one disk lost while another host is away |
| One host founds a cluster of one, and adds the rest | Two hosts that cannot see each other may both found, and each has a majority of one |
| Ask etcd's own ports | A member serves no client until it has a majority, so a survivor and a newborn look the same |
| **Hosts ask each other which founding their data is from** | Chosen |

Each host keeps a number beside its member's data, and whether that cluster has ever had a leader. An empty member joins if a
majority holds one established founding. It founds only when every host answers and no majority does, and takes the next number. The
number is part of etcd's token, so a survivor of the old cluster cannot mix with the new, and its host discards its data. The
price is that a new job needs all three hosts up.

The first rule for discarding was "a majority holds another founding". Working through two losses in a row gave three members with
three numbers, and none would give way. So with every host answering and no majority, the highest number wins.

## Old disks

That rule guarded only against empty members, and an outside audit lost data in three ways. Two empty hosts founded a new etcd, made
a majority of every shard before the third's replicas had loaded, and began at version 1. An old disk and a host that had been away
made a Raft majority, which elected the shorter log. And with all disks gone, `up` began again under the old id. We had assumed that etcd
and the replicas fail apart. Under `paceline host` they share a disk.

**Who may vouch for a host that has restarted?**

| option | verdict |
|---|---|
| Any host that has stayed up | Our first reading, and unsafe: it may have been cut off while the other two committed, and silence does not tell it so |
| The same, if the disk is just where the voucher last saw it | Fooled only by a snapshot from the moment of the cut. Nearly safe is not the promise |
| Two hosts remove an absent third from etcd, so that each sees every commit | Safe, and a restart would not wait for a dead third. But a third that was only cut off could no longer stand in when a second fails. Not built |
| **The other two, as a majority, add it as a new member** | Chosen. The addition is itself the proof, and no old vote or identity survives |

**Hearing all three is not enough.** Started together, the two stale members can still elect one of themselves.

| option | verdict |
|---|---|
| Always found a new etcd | Every power cut would then wait for every replica of the job, on any machine |
| Ask etcd for its log's end | It answers nobody without a majority |
| **Read the ends from the logs, and start only a bare majority that includes the longest** | Chosen: 50 lines that know etcd's framing. The last host is added afresh |

If two that were started cannot elect within 15 s, as when one's identity has been removed since its snapshot, a new etcd is founded. That is
safe because a coordinator with an empty record now hears every replica.

**Founding.** Nothing on the disks can tell the first day from their loss. A command for every founding would be simplest, but would stop
every existing script. A ticket that `init` writes and the first start uses up comes back with each new copy of the host's folder. So servers
leave a mark beside the job file, and where they cannot, the operator speaks. A writable folder that is lost together with all of the
data still looks new, which is why the units keep it read-only.

**After a loss, versions are used twice**, so comparing them shows it only until the job has caught up. Marking only the operator's `go-on`
would miss three old disks, which no server notices. So the ledger lists the first version and an id of each coordinator's term, a view carries
the term of what its client has seen (14 bytes), and a replica that may be stale is sent the list. `go-on` also leaps 4,096 generations, or the returning
machine's rounds could outrank the new ones.

The simulator runs the real rule over a model of Raft, which has no identities and takes a survey at one instant. `tests/deploy/old_disks` covers etcd itself.
Its random episodes at first let two mutants through, so each now has a story. Another story found that a replica obeyed a directive meant for its
previous boot, which carries no list of terms, and began to fetch rounds.

## No member runs from its disk

An independent test then found thirteen faults in those rules. Most were one more way for a member to run from data that had not earned it.

| option | verdict |
|---|---|
| Patch each: compare the log after a crash, count crashes better, turn on etcd's corruption checks, publish the logs of running members | Each closes one way. etcd's database has no checksums, and 3.4 lacks the periodic check |
| Restart the longest log with `--force-new-cluster` | Serves a damaged database, and keeps the cluster's id |
| **Read the record out of the logs, and start every member empty** | Chosen. A process either joins or founds, so there is nothing to prove about its disk |

We had turned down "always found a new etcd" because every power cut would wait for every replica. It turned out that it must.

**Agreeing on a founding.** A host whose member has no leader publishes a random ticket, good for one start. A host that has heard enough
tickets starts, and publishes the list. Any host that finds its present ticket in a list follows. The list's hash is etcd's token, so no
identity repeats, and two hosts that cannot hear each other follow the third. Two lists may race, but a host runs one process, so only one
gets a majority, and the loser joins it. Numbering foundings by the clock was tried before this, and depends on clocks.

**Reading the record.** The log holds failed swaps as well, so neither its last nor its highest value will do: a rival's failed claim has the
highest generation. A swap counts if it is the first to expect a value that an earlier swap wrote. The slot map is written too rarely to be in the log, so it is
searched for in the database's pages, and the record's hash of it says whether a find is right.

**What it cost.** A crash of one member now takes a change of membership. Two crashes take a new etcd and a recovery. A link that has stalled while
the third machine is dead takes 6 s, where a restart took one.

## A healed cut

After a cut of 15 s between two followers, `ss` showed their streams still open, with 10 s of back-off left. etcd 3.5.16 did not apply its read timeout of 5 s
to them, and that is the least it accepts. A relay with `TCP_USER_TIMEOUT` would put a hop into every commit, and setting that option on etcd's socket from outside needs
a call that containers forbid. Making `can-stop` say no would not help a failure. So hosts watched each other, and one end's member restarted when a link came back.
That restarted healthy members too, and [a relay](etcd-relay.md) has replaced it.

## Slurm and Kubernetes

A Slurm job gets other nodes each time, so its servers' disks cannot hold it between runs. Replicas on the shared file system would
have kept it, but with three copies on one server and every sync over the network. Checkpoints already restore onto any shape.

One StatefulSet with a spread constraint would be shorter than three. But the job file must know each pod's zone before the pod
exists, and a spread constraint does not say which pod goes where. Three sets would roll at the same time, one pod in each zone,
and disruption budgets do not apply to that. So they update only on deletion.

## Three programs

`paceline server` held the launcher, the benchmarks and the fault shim, because commands register themselves in one program.
Loading the lab as a plug-in would have meant exporting every library's symbols. An `exec` costs a few lines, and keeps every
command line. The coordinator still reached the launcher through the dashboard's report, for the nodes' process ids; reading a pid
file is now apart from starting processes. `nm` finds no `LocalCluster` in `paceline-node`, and no shim in `paceline`.

`train` forks its workers, which share the parsed data, and `bench` must execute its own, to preload the shim and enter a host's
namespace. They now differ only in that call. Making `train` execute too would have had each worker parse the files again.

## The wheel

A manylinux wheel may not rely on the system's OpenSSL, which ours did so as to get its updates. auditwheel now copies it in with
the other libraries. It also renames them: under their own names, our protobuf or Abseil could be taken for another package's.

## Later notes

*The code that this describes is in commit 9320f38 only. It was never released.*

The numbers first counted from 1. An audit on real machines emptied all three disks, which founded number 1 again, with the same token and so the same identities. After a later power cut one host
came back with a disk of the *first* 1, and made a majority with a good member of the second. Coordinators took over from each other every 20 ms, and one job in four went on from an old version. Nothing on an empty
disk can say which numbers are used, so a new founding now takes the Unix time if that is higher. Hosts whose clocks differ need no agreement: the highest number already wins until a cluster has had a leader.

**The price is paid more than once.** While one machine stays dead, every restart of another needs `go-on` again. The first time, that cannot be helped without
removing the third from etcd. After a `go-on` it could be: the new etcd has only ever had two members, so one that has stayed up holds every commit, and the other
could start from any disk of that founding. But the third must then be unable to join until both have taken back that claim, through surveys that are not taken at one
instant, which is just what the simulator's model leaves out. It would not cover a power cut or an empty disk either. We did not build it. Starting an empty machine under the
dead one's name ends the waiting.
