# The coordinator's load with 800 workers

[The first table](where-the-time-goes.md) found two costs at the coordinator.

## Barriers

While 800 scripts started, the coordinator's thread for the nodes was fully busy, and a barrier took over a second. Each barrier asked shard 0's three replicas to confirm the generation.
Each of their answers then scanned every client that stood at a barrier. So the work grew with the square of the fleet.

Only one question is now open at a time, and it serves all who came before it was asked. Clients wait in the order of their tickets, so an answer looks only at those that it confirms.
Neither changes what is confirmed: a majority must still have seen a directive that was made after the barrier came.

## One packet for a host's views

Later the coordinator's own logic took 14% of a core, and its machine's network stack 77%. That machine also has primaries, which every preview waits for. A release and a commit each sent every worker a packet.

A beat now names the worker's aggregator, and such news goes to the aggregator in one bundle, which it passes on. With eight workers a host, that is an eighth of those packets.
A bundle that is lost costs one beat, which shows that the worker lacks the release or the version, and is answered directly. So no failure detector had to change.

| option | verdict |
|---|---|
| Send the aggregators' views first | Not built. The other views would then fill the machine's queue just as its primary takes in the hints |
| Send only the quorum's part of a view to the host | Not built. A commit needs the whole view, and one way for both is less code |
| Bundle the beats too | Not built. A worker beats directly every 90 ms in any case, since that is how it is known to live. By our count it would save a third of the beats at best |

We had expected the release to be a large part of a wave. In the traces of 400 workers, half had heard of it after 5 ms and three quarters after 12, in a wave of over 300. So the gain is a few ms there.
In `tallowmere-small`, half of the 800 workers now hear after 14 ms and nine tenths after 27. [An earlier trace](short-exchange.md) had 19 and 36.

## Observers

Each script of the adapter has an observer beside its worker, and no scale model had any. We found them only by counting what reaches the coordinator. An observer beat every 100 ms, though it asks nothing while the script trains.
Worse, a release went to every client. Observers have no aggregator, so each got a packet of its own, and those came first in the order of the bundles. With 800 workers, every wave began with 800 packets that nobody needed.

A release now goes only to workers, and to hosts first. Among 64 workers or more, a client that is no worker and has asked nothing for a second beats 16 times more rarely.

## One packet for a host's beats

We had counted that bundling would save a third of the beats, since a worker had to beat directly to be known to live. It need not. An aggregator now calls for its workers' beats every 100 ms, and sends them in one packet.
So it does with those that say that a step is staged. A worker that hears no call for 140 ms beats directly, and it keeps its own connection, whose end tells of its death. No beat is repeated, so nobody is vouched for.

The beat that tells of a push still goes directly. A host's pushes are spread over 30 ms, so to bundle them would hold up the quorum.

`crowd`, as in [late shards](late-shards.md#what-each-gains). The packets are the clients' beats and views in one wave of 200 workers, without TCP's acknowledgements.

| | packets | half of the workers have heard of the release, ms | goodput, % |
|---|---|---|---|
| Before | 1,125 to 1,217 | 22 to 24 | 30.3, 30.3, 33.1 |
| **Now** | **437 to 460** | **7 to 9** | 36.4, 35.8, 35.2 |
| Now, but a release goes to all | 650 to 659 | 22 to 23 | 33.2, 33.7, 34.9 |
| Now, but observers do not rest | 842 to 852 | 8 | 34.3, 34.8, 35.0 |
| Now, but no beats are carried | 662 to 666 | 7 to 9 | 36.0, 35.2, 36.2 |

So the release's 15 ms are the gain. Carried beats save a third of the packets and no time here. We keep them for the real coordinator's machine, whose packets share a core with its primary. That is not measured.
The replicas' beats, greetings and instalments are about 450 more packets, and are unchanged.
