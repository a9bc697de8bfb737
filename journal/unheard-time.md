# Time in which nobody could be heard

## The problem

We cut three server hosts from each other and from eight workers for 15 s. When the network came back, the workers were declared dead
as silent, and their pending steps were dropped. The manual promised the opposite.

The coordinator did have a guard: silence counted only up to the last beat of any replica. It failed twice over. Each host runs replicas, so
the coordinator heard its own machine's all along. And the first beat after an outage moved that time up to the present, which charged
the workers with the whole gap. Replicas are back before workers, since a dial into a dead network takes up to 1.4 s to be tried again.

## The options

| option | verdict |
|---|---|
| Judge no silence while the servers are at fault, like the other verdicts | Any failover is such a fault. A machine that dies with a primary and some workers would cost the two waits in turn. It also gives no time to dial again |
| Start each silence afresh after an outage, as after a stall of the coordinator | A coordinator that stalls every few seconds would never see 10 s of silence |
| Measure silence on a clock that stands still | Built, as `Hearing` |

The first two were ruled out from reading.

The clock runs while a majority of every shard is heard. That costs nothing, since no round could commit a death otherwise. After an
outage it stands for as long again, up to the 2.5 s in which a connection is given up and made anew. The coordinator's own stalls and the
grace after a takeover go through the same clock, in place of two times that were passed from function to function. It lives as long as the process, so a standby
that takes over after an outage knows of it.

The same mistake was in three more places, which now use that clock: a barrier's patience with a dead worker, its wait for workers that have yet to find
a new coordinator, and the forgetting of silent clients. A fourth was that any closed connection was taken as a sign of death, though the transport itself closes one that
an outage has stalled. Now only a connection that closes while its worker is heard counts so.

## When only the workers are cut off

If the servers' uplink fails, they go on hearing each other. The coordinator sees all workers fall silent, as it would if they had all lost power.
But a verdict serves only a worker that is held up, and here none is heard. So with two or more silent workers and no other, the clock stands, for up to `start_timeout`.

The price is paid when they did all die without closing a connection. `status` shows them as live for two minutes, and a new worker under another name that comes within that time waits
some 7 s for its first steps. We left a lone worker as it was: a frozen process is far likelier than a failed uplink, and the operator should see it as dead.

## Tests

The stories `Outage`, and `server_outage_drops_steps` on real hosts in network namespaces.

On a crowded machine that script first failed in two runs of thirteen, and not for its bug. Its last call, `paceline events`, gave up after 0.7 s
with only a standby's answer. It now asks again until its timeout, as long as that standby reaches etcd and the replicas.

## A replica's pause was charged to its reader

`slow_observer_holds_up_a_workers_large_read` failed once in CI: the worker exited with 1 after 29.5 s, where it takes 0.4 s, and its traceback was not kept. Another script stalled for as long at that moment.

| What we tried | The worker |
|---|---|
| 30 runs, four at a time on three busy cores | Never failed, and took 1 to 16 s |
| All processes, the replicas or the worker running for 1 to 2% of the time | Never failed, and took 18 to 39 s |
| The worker alone stopped for 25 s | Was declared dead, as promised |
| All processes stopped for 25 s in the middle of the read | Had its read refused after 26.3 s, for holding up "the others" |

We take the last for CI's failure. We had also suspected that joining an answer's pieces keeps a client from beating, but that copies nothing.

A worker's read in pieces was refused once it was `stuck_timeout` old and any round waited. That charged the reader with the replica's own pause. And the rounds were only the observers' snapshots, so an observer could fail a job's only worker.
Now time counts only while a round waits, the replica ticks, and the job has another worker. With a pause of 28 s at varied moments, 18 runs of 18 passed. It fell before the worker's end in 11 of them. So did 54 runs with that pause before the read.

**Cost.** Where a shard has no majority without that replica, the only worker's slow download holds up commands until it ends. Once two of their rounds wait, it holds up a joining worker too.
A reader that is truly slow is refused later after a pause. `slow_workers_large_read_stalls_the_job` allows 40 s of wall time, and missed that in one of six runs with a pause of 28 s.

The stories are `Standstill`. A script that uses `rig.py` now prints its processes' logs if it fails.
