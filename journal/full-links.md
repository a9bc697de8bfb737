# Telling a full link from a dead server

## The problem

With 1 Gbit/s links, 64 workers with 40 MB steps committed nothing in 105 s, with 68 false changes of primary and 17
takeovers. A replica was given up after 450 ms of silence, and a delta was expected to move at 20 MB/s. But one lost packet
stops a connection for 200 ms, two for 600, and a delta got one share of a link among dozens. Every false failover had
everything sent again. Turns keep the queues short; this page is about the servers' judgement of each other.

## The options

| Option | Verdict |
|---|---|
| Longer timeouts | A scratch copy had no false failover. But every real pause would cost as much more |
| A timeout from each node's own history | Not built. The first burst has no history |
| Heartbeats over UDP | Not built. A second transport to authenticate, and it says nothing of the connection that carries the work |
| **Several witnesses, and progress instead of time** | Built. One connection stalls often on a full link, and three at once hardly ever |

- A shard's replicas pulse each other, and say in their beats whom they have heard. A replica is unreachable once neither it
  nor a peer on its behalf has been heard for 450 ms, as before. A peer's word counts for 2.5 s at most, and meanwhile the
  coordinator's messages go through that peer. So one cut link between servers costs no failover.
- A standby takes over after the same 400 ms, unless replicas still hear the holder. Then it waits longer, by the round trips
  that it sees.
- A delta is late when its bytes have stopped, or when it takes eight times as long as its neighbours' and 2 s more.
- Every constant is in `src/protocol/timing`, with the relations between them asserted.

## What a real failure costs

Seconds added to the longest gap, five faults each, from `paceline bench failover` on a busy 32-core machine.

| Fault | Release 0.1.0 | Now |
|---|---|---|
| Primary killed | 0.01 to 0.18 | 0.05 to 0.19 |
| Primary paused | 0.30 to 0.50 | 0.33 to 0.49 |
| Coordinator paused | 0.36 to 0.46 | 0.34 to 0.59 |

In one run of `full-links` with its busiest link 95% full, a paused primary was replaced 0.42 s later than a killed one, a paused
coordinator 0.48 s and a killed one 0.15 s later. There was no other failover and no rebuild. At a load average of 170 on the same
cores, several jobs had false failovers in the same seconds: witnesses do not help a process that gets no CPU. With two replicas
there is one witness, and one quiet run had a false failover.

Witnesses share their subject's link. A queue that overflows for half a second drops all three connections twice, and with retransmissions
after 200 and 400 ms that looks like a pause. The simulator found such a false alarm in about one seed in 2,000. So while
round trips are 8 ms or more, a replica or a transferring worker gets 300 ms more, and a paused primary is found that much later than
in the run above.

## Backups that are merely behind

Every loaded run had 2 to 13 rebuilds, since peers kept only a shard's size of rounds, and a backup threw away any round that was
no longer the newest when it arrived. On a slow link that is all of them. Now it keeps them, peers keep rounds for whoever has
pulsed in the last 30 s, and what memory cannot hold is read back from the log.

Two first tries kept too much. A gigabyte in memory passed the cap that the promises state, so it is a quarter of that. And a
healthy peer's last pulse is always a little old, so each snapshot's log was kept until the next: such a peer now holds no log.

## Names

With the first of two name servers silent, a lookup took 5 s, which was also a dial's deadline. A longer deadline would have put
5 s into every failover. So each name is looked up when it is first heard of, on a thread of its own, and a dial uses the last
good address while it asks again. A stale address costs one dial, since the handshake checks who answers.

## Lost packets at the end of a burst

On separate machines nearly every lockstep clock had one retransmission timeout, and the whole fleet waited for it. With the
sockets' minimum lowered from 200 to 20 ms, 24 workers with 2.8 MB steps went from 62 to 90 steps a second, and the median
acknowledgement from 257 to 142 ms. That is one run each, of builds that differed in other ways too. Kernels before 6.15 ignore the option.

## Freed memory

`customer-shard` fell to a quarter of its pace, with false failovers. One cause was a sort of all staged keys for each slice. The
other was the pool of buffers: past 512 MB it gave memory back at once, under the replica's lock, and faulted it in again for the
next round. That made the round longer, and so larger. A surplus now stays for 5 s, unless other memory is needed.

## Noisy neighbours

Not solved. `benchmarks/steal_cpu paceline bench tallowmere-small --seconds 10` on a quiet 32-core machine, one run a row but the first:

| | goodput | median read | cores |
|---|---|---|---|
| A tenth of each core stolen | 44%, 43%, 41% | 455 ms | 17 |
| Nothing stolen | 48% | 365 ms | 18 |
| Stolen, with 400 workers | 57% | 260 ms | 11 |
| Stolen, with prefetched reads | 41% | 502 ms | 21 |
| Stolen, in host groups of 16 | 59% | 236 ms | 10 |

We expected a read to wait for the slowest of 64 replicas. But theft explains only a tenth of the loss, and cores are idle. The
scenario has a tower, so its reads wait for a quorum's round: 800 workers push, commit and read in one wave, between two computes.
Before quorum rounds the same theft gave 57 to 74%.
