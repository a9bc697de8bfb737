# False failovers under previews

## The problem

With no fault, `paceline bench miniature` replaced five or six healthy primaries at once in two of our three seeds of release 0.7.0. Each
"does not answer the workers". Earlier mends of this symptom had each added a longer wait ([reach](reach.md)), so this time we first printed
what the transport knew at every complaint.

A wave's previews come from all 16 primaries at once, and overflow the link of a workers' host. Single connections then stand still for 0.5 to 3 s,
with a receipt behind half a preview. That much is weather, under Reno as under BBR. But about half of the complaints were about a primary whose bytes had
arrived in the last 100 ms, and some of those had lasted 4 s.

## Four causes

| cause | mend |
|---|---|
| Once a client called a primary silent, only a whole answer could clear it. The rule was meant for pings that a paused process's machine takes, and it ignored the process's own bytes too | Bytes from the primary count as an answer does, in one function |
| A client watched the bytes of only eight overdue primaries, to save system calls, and blamed the others unseen. Shards 7 to 12 went together in one run | The limit is gone. A look costs less than the ping that each of them gets anyway |
| The coordinator timed a worker's complaints with one clock. Short stalls of different connections overlapped, and added up to one long silence of each | Each shard's silence is timed by itself |
| With those gone, three runs of four replaced a primary as "much slower than others". One slow host sends to three primaries at a time. At any moment the median primary is idle, so each looked slow in its turn | A primary is compared with the mean of those on other machines. Means add up over time, and medians do not |

The mean leaves out the primary's own machine, since on three machines a slow one's other primaries would make up a third of it.

The first three mends took the beats with a complaint from 1,683 in one run to between 27 and 83 in four shorter ones, and the longest complaint that the coordinator
counted to 0.7 s. It acts at 2 s on such links.

## Not built

| option | why not |
|---|---|
| Count the acknowledgements of pings as life while a message has arrived in part | Pings back off to seconds, and a primary whose data threads hang would never be found |
| Dial a silent primary afresh, as its backups are | It throws away the half that has arrived, and a fleet's handshakes would feed an overload |
| Always leave BBR | Reno had the same stalls, if fewer |

## What is left

We ran six seeds of each scale model at fe0a9d52, on a quiet machine of 32 cores, with 6 to 20 measured seconds each. No worker was declared dead. `scale-model` and `quick` had no failover.
**One seed of `miniature` still replaced one primary** that "does not answer the workers". We did not trace it. Our guess is one connection that stood still for all of 2.5 s, which
the first option above would excuse. That build also sends far fewer bytes, so the gain is not these mends' alone. Beside those runs, a paused primary added 0.27 to 0.94 s to the longest gap, in 15 pauses.

A process that gets no core is as good as paused. At a load average of 180 the coordinator itself stood still for 8 s, and eight primaries were then "unreachable". At 700, all of six runs had failovers, mostly of that kind.

## Two more causes

We traced `miniature` again, with `bits=32` and queues of 8 ms, and printed the transport's state whenever a primary had been quiet for a second. Our guess above was half right. Connections did stand still for up to 2.8 s,
but with no message arrived in part, so the option that we had in mind would have excused none of the longest.

| cause | mend |
|---|---|
| A worker's own uplink was full. One stall made a primary silent, and it stayed so for 4 s while a slice of 190 KB crawled to it. The rule against counting pings ignored slices too | A slice that moves ends the silence |
| The primary's machine acknowledged every ping, and its answers did not come. The coordinator's longer patience goes by the servers' links, and knows nothing of a worker's | While its other answers are late too, a worker gives such a primary 5 s. A cut, in which pings go unacknowledged, is reported as soon as before |

The comparison of speeds was [replaced](slow-machines.md) at the same time. Neither traced run had a failover from these causes, so the trace shows complaints that were long enough for one, and not the failover itself.

At b58e9b32, 15 runs of `miniature` had no failover and no death: six seeds with rounding, six with `bits=32`, and three of those with queues of 8 ms. That build also sends far fewer previews at a job's start.
Of 22 runs with `bits=32` on small virtual machines, one had eight failovers. Its cores were the most stolen, and its events were not kept.
