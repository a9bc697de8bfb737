# Owning etcd's connections

## The problem

A machine's return stalled the job for up to 3.5 s, though its loss had cost under one. A machine that was paused again and again made a healthy host restart its member, and stalled the job for 5.2 s.

Both come from one habit: etcd 3.5.16 never gives up a connection to a peer. Removing a member waits for the writer of its stream, which is blocked on a machine that has vanished. And after a cut the
streams sit out TCP's back-off, against which [hosts restarted one end's member](hosts.md#a-healed-cut). That rule could not tell a pause from a cut, or the sick end from the well one.

## The options

Only the last was built.

| option | verdict |
|---|---|
| Restart the right end, by asking who else has heard it | It mends the pause, and not the return |
| The two healthy hosts remove a silent third at once | A race with its socket's buffer. If that is lost, both block until the machine is back |
| Set `TCP_USER_TIMEOUT` on etcd's sockets from outside | Containers forbid the call |
| A relay in front of the peer port | It frees the writer. The reader dialled by itself, and would not learn that the stream has ended |
| **A relay at both ends** | Etcd honours `HTTPS_PROXY`, so its dials can pass through the host as well |

The relay has one rule: a connection whose other machine is silent for 2.5 s ends. It holds no keys, and nothing changes on the wire. `LinkWatch` and its restarts are gone.
It was first a thread of the host, and [now has a process of its own](bugs/paused_hosts_stop_healthy_etcd.md).

We had turned a relay down before, for its hops. A lone worker's median acknowledgement took 5.7, 5.3 and 5.7 ms before, and 6.5, 6.6 and 5.6 ms with it. Those runs were in turn, at a load average over 300, and the builds differ in other ways too.

## What it gains

The longest time without an acknowledgement, with three hosts in namespaces. The machine's load average was between 50 and 120.

| fault | before | now |
|---|---|---|
| A machine returns after 8 to 15 s, three times | 2.1, 3.5 and 0.2 s | 0.1 s each time |
| It is paused for 4 s, six times | 5.2 s | 0.6 s |
| The link of etcd's leader is down for 4 s and up for 1 to 2, eight times | Not run | 0.7 s, and no member restarted |

A second machine that is lost 1 s after the first one's return costs 0.5 to 0.9 s. Lost after 0.3 s, it costs 14 s, as about 11 were reported before.

## A joining member's questions

Etcd's own log traced those 14 s. A member that joins asks each peer in turn for the members, for its version, and whether a downgrade is under way. Only then does it vote.
The three calls to the lost peer took 2.5 s each. We had guessed that much, but not the other 5.6 s: the living peer answers the last question through a majority, which only the asker's vote could restore.

| option | verdict |
|---|---|
| Fail dials at once while a peer is silent | It leaves the 5.6 s |
| Write the member a log, so that it starts as if restarted | It ties us to etcd's files, where today we only read them |
| Found a new etcd from the two hosts | The record loses its proof, and a replica that has just started cannot vouch |
| **The relay ends a joining member's calls after 0.5 s of silence** | Chosen: 3.6, 3.6 and 3.2 s, against 14.4 to 14.8. Etcd needs one peer's answer to the first two questions, and none to the last |

The rule must end once the member runs, since Raft's streams are often idle. We first ended it when the member answered a caller, which changed nothing: its listener shakes hands from the start.
It now ends when the member has two calls to one peer. On a machine so slow that no peer answers in time, the member exits, and its next try has no such limit.

## Stale reads

This etcd may answer a read with an old value after a pause, and neither Debian 13 nor conda-forge has a release with the fixes. Adding a member took a read as proof of a majority. That read now goes through the log: it is a
transaction with a deletion in the branch that never runs.

The hosts' regular reads stay as they are. We first changed them too, and then saw that hours of them, with no coordinator running, would push the last commit out of the part of the log that a new founding reads.
By our reading a stale one does no harm: whatever is done with it is a swap, which fails on an old value.
