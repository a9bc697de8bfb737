# Stalls and false alarms that were on record, tried again

Rows of the list of bugs from before 0.3.0. Real runs shared a 32-core machine at a load average of 80 to 250. Simulated ones are scripts under the usual oracle, and were not kept.

| Row | What was run | Result |
|---|---|---|
| old-C4, slow progress with staging memory full | Seeds 100,000 to 239,999 at 5cb3d82, only those with full links and no fault | Showed in three seeds. [Mended](waiting_worker_starves_in_async.md), [twice](honest_worker_refused_as_a_liar.md) |
| old-C13, a failover with no fault | The same | Showed in two. [Mended](false_verdicts_on_crowded_links.md) |
| old-C5, a gap of two clocks with 400 workers | Simulated: 100 workers at s = 3 for 100 s, on links that make a clock take 7.7 s | The longest gap between commits was 4.1 s. The real size was not run |
| old-C7, nothing saved while a server was cut from its workers | Simulated, 60 times, in all modes: that cut for 16 s, with a rollback, three drops and two takeovers | The longest gap between saved steps was 1.2 s |
| old-C8, a host group cut off and one member evicted | `GroupThatDies.WithHalfOfASumReportedHoldsTheRestOnlyBriefly` is that case | The others go on within 1.5 s |
| old-E2, waits that do not name the shard | Simulated, three times: two replicas lose power, and then the coordinator is killed | The wait names the shard after 0.3 s, and again 0.7 s after the kill. No server knows sooner |
| old-E4, a death on full links without host groups | `bench full-links` with 16 workers, 4 MB steps and 50 Mbit/s for 50 s, once at 5cb3d82 and once since | No death. Each run moved one primary as "much slower than others", after the measured time. That was not traced |
| old-C12, two replicas in a quiet run | `bench small` with 4 workers for 20 s | No failover |
| old-C12, overload | `bench laggards` with 400 workers and their servers on two of those cores | No death and no wrong value, but three failovers and a gap of 14 s |
| old-C12, TLS | The same with 200 workers under TLS on three cores | **Shows.** 132 to 173 deaths and 4 failovers, at 5cb3d82 and since. No wrong value |
| old-F5, lost disks beside an old record | Seeds 24,000 to 99,999 at 5cb3d82 | The search drew both together 23,930 times, and no seed failed. It still has one forgetful disk a shard; stories have two and three |

## Deaths while a fleet connects under TLS

A worker's first read gets 1 s, handshakes included. Once one worker has its answers, the others pass for cut off, and are declared dead as soon as somebody waits for them. They rejoin.

| Tried | Deaths in three runs |
|---|---|
| No such verdict while most workers complain | 24, 44, 98 |
| None for a process that has yet to make a step | 95, 87, 14 |

Neither ended them, and the load doubled meanwhile, so neither was kept.

**Fix.** Both mends were at the coordinator, which cannot tell. The client can: a machine that has taken its connection is not cut off, however long the handshake then waits.
The transport reports no stall for that time, up to 20 s, so the client makes no complaint of it.

**Wrong guess.** It first reported bytes that move. A large read then waited 5 s for a paused backup and asked no other, as an independent test of the fix found.
`AHandshakeThatWaitsIsNeitherAStallNorATransfer` holds that.

**Cost.** A link that is cut in the middle of a handshake is found up to 5 s later by that client, and a server that takes connections and never answers them after 20 s.

**Test.** `slow_handshakes_cost_a_worker`, in which proxies hold a new worker's handshakes for 6 s. The worker died before the fix, and does not since.

**What is left.** The run with 200 workers was not repeated, since the machine was too busy for it to start. A client asks the transport about eight overdue primaries at most, so with more shards the
rest may still be reported. And servers that are short of cores may be as slow once they are connected. The simulator has no handshakes, so
`OwnTime.IsNotTimeInWhichSwampedServersHaveYetToTakeItsConnections` now shows that case: answers that are held for 6 s. It is expected to fail.
