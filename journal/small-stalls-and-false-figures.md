# Five small fixes in the servers

None of these lost data. Each broke a sentence of the manual.

**A checkpoint took a server to 426 MB of its 400.** Images that are lent gave way to each other, but the first always stayed, and can grow as large as the shard.
Now a checkpoint's gives way once it and the tables would pass three quarters of the memory, since pushes may take the last quarter. The same script peaks at 352 MB,
and the checkpoint starts again, or fails and names `memory_mb`. A first draft also counted snapshots against that room. A follower could then have failed every
checkpoint of a shard that is 60% full, so it counts only the tables. A rebuilding peer's image still stays: the job needs that replica more than the limit.

**An observer held a worker's read** for the whole of a 300 s download. It gave way only to a round that waited, and no round came, since the worker was still reading.
It now gives way to a waiting read too, and the worker's step took 2.0 s.

**A worker's oversized read held the fleet** for 100 s on a slow link. It cannot go to a snapshot as an observer's does, since that needs the memory which is lacking.
It is refused after `stuck_timeout`.

**Counters fell,** at a rollback and with a negative loss, and Prometheus takes a fall for a restart. Making them gauges would have broken users' queries. Each of the
coordinator's counters now adds up only its rises, and a second one has the loss's falls.

**`go-on` failed on an idle job, though it had worked.** This was found by turning a known limit's script into a test of what the manual states. The command waits for a
round that records who was given up. We had assumed that the event of such a change brings that round. But the event's round is sealed before etcd holds the change, so
it goes without it, and a job with no workers seals no other. A change that the ledger lacks now makes a round due by itself.

**Not done:** timing etcd's relay. It carries only the members' TLS, so a probe needs a way in of its own.
