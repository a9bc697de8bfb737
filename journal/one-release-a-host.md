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
