# etcd, and how we use it

## The problem

A round is committed at one instant for all shards, and at most one coordinator may commit. Both come
down to one small value that is changed by compare-and-swap, survives a power cut, and is not lost with
one machine. Its latency is in every acknowledgement, and its failover time is a pause of the whole job.

## The options

Only the last was built. The rest is reasoning.

| Option | Why not, or why |
|---|---|
| Our own Raft among the coordinators | Three processes fewer. But elections, membership changes and log repair are where such systems lose data, and ours would be new and untested |
| A Raft library in the coordinator | We would still own its storage, its membership changes and its recovery tools |
| A Raft group for each shard | Does not commit a step across shards, and would log every push |
| ZooKeeper | Does the job, but a local cluster would need a JVM |
| **etcd** | One binary that a package can bundle, and many operators already run it |

We use as little of it as we can: one key, read and swapped whole. No leases, which count in whole
seconds, and no watches. So the client is two calls on the JSON gateway, through an HTTP library that
the dashboard needs anyway, instead of gRPC and etcd's schemas.

## Measurements

`net_benchmark --benchmark_filter=Etcd`: three members of etcd 3.4.23 on one 32-core AMD EPYC virtual
machine and one disk, mutual TLS, heartbeats of 30 ms and an election timeout of 300 ms. The machine was
overloaded by compilers throughout. The variants change one line of `etcd/client.cc`, and ran once each.

| Client | Mean of 500 swaps | Its CPU time |
|---|---|---|
| **Kept alive, TCP_NODELAY** | 3.3, 4.0 and 5.0 ms | 0.2-0.3 ms |
| Kept alive, without TCP_NODELAY | 47.8 ms | 0.3 ms |
| A connection for each request | 17.0 ms | 5.4 ms |

| Fault, five times each | Until the next swap is answered |
|---|---|
| The follower in use is paused | 260-267 ms |
| The leader is killed | 554-572 ms |
| The leader is paused | 546-886 ms |

A paused member keeps its sockets open, so only a deadline reveals it. Each request got 250 ms (150 ms since [failure detection](failure-detection.md)), and a
failure moves the client to the next member. The times come in multiples of that deadline, which suggests
that a request sent during an election is not answered when the election ends, but waits its time out.

## What changed on the way

**A fixed deadline was a trap.** The first version always waited 250 ms. If etcd's disk takes longer than
that to sync, every swap takes effect and none is answered, and the job stops where it should only slow
down. We saw this by reading, not in a run. The deadline now grows by an eighth with each timeout, up to
2 s, and shrinks with quick answers. A test starts it at 1 ms and requires an answer.

**A failed swap reads in the same transaction.** A coordinator that repeats a swap after a timeout learns
in one request whether its first try had landed. An absent key needs its own comparison, on the creation
revision, because no value compares equal to it.

## Closing it to other users

Loopback is open to every user of a machine. Unix sockets in a private folder would do for a local
cluster, but production needs TLS anyway, and one path is tested better than two. So `up` makes an
authority for etcd alone. It cannot be the job's: etcd would accept a worker's certificate.

## gRPC after all, and 3.5

On etcd 3.5 with client certificates, each request through the gateway logs a warning: 1.2 GB a day from an idle job. Our own etcd
had its log level raised, but an operator's may be shared.

| option | verdict |
|---|---|
| Tell operators to raise the level | Hides their other warnings, and is no fix |
| Leave out the `Accept` header, by which etcd knows the gateway | etcd would then take the member's own certificate for the user's. That check exists for a reason |
| The gRPC library | Dozens of megabytes, and threads of its own, for six calls |
| **gRPC's framing on nghttp2** | 150 lines, on our own sockets and TLS, so that renewed certificates reach it too |

The gateway's three conditions on an operator's etcd went with it. `net_benchmark --benchmark_filter=EtcdSwap` on 3.5.16, alternating,
under a load of about 45 on 32 cores: 2.77, 2.84 and 3.73 ms a swap through the gateway (8dea84b), and 2.07, 2.41 and 2.59 ms direct.

Debian 12 has 3.4.23 and conda-forge 3.4.16, both past their end of life. Debian 13's 3.5.16 needs only glibc 2.34, so the build takes it
from the machine's own mirror. It opens the stored 3.4 folders in place, which 3.6 would not without a stop at 3.5.
