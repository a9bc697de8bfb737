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
three numbers, and none would give way. So with every host answering and no majority, the highest number wins. The rule is a pure
function, and a test runs it from all 343 states of three members.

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
