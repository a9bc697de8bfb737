# `status` says that a training job has stopped

**Found by** an independent test of the operator's tools. Beside 30 busy loops on the servers' core, `status` said "a coordinator: none answers"
in every look, while steps were saved. The tests' rigs ask `status` for the leader, so on a busy machine they came to no verdict.

**Cause.** `status` gave each node 0.8 s from its own start, for the name's lookup, the TLS handshake and the answer together. Handshakes ran at
nice 10, with a ninth of a usual thread's share, so their 6 ms of CPU took seconds. Workers and peers that reconnected starved in the same way.

**Fix.** A node's patience runs only while its silence means something (`Network::DueSince`). It does not run during a lookup, or between the
node's greeting, which proves that the process runs, and the end of the handshake. Every survey of nodes gets this, so `checkpoint`, `go-on`,
`can-stop` and `table list` do too. Before `status` says that no coordinator is active, it gives the silent ones 2 s in all, as it now gives etcd's members.
Handshakes have the usual priority. A node has only two threads for them, which bounds what a crowd can take from it.

A connection that the kernel has accepted is no sign of life, since a paused process gets those too. Waiting on it would make every look at a paused node take 5 s.

**Cost.** With no active coordinator and a silent one, `status` takes 1.2 s longer. The low priority had been [measured](../transport.md) to spare
heartbeats when 800 workers start on the servers' own machine. Workers have since come to join only after their handshakes.

**Test.** `busy_hosts_look_leaderless.py` in tests/bugs.
