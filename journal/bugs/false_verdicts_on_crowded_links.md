# A machine's own transfers got it declared dead

**Found by** the simulator: seed 21476 (a healthy worker declared dead), and 110304, 146214 and 157685 (a failover with no fault). All have full links and no fault.

**Cause.** A machine that sends on six connections at once keeps its link's queue full, and any other connection loses three packets running, which is 1.4 s of silence.

| Seed | Who was kept out | Verdict |
|---|---|---|
| 21476 | A worker's beats, by its own slices and reads. The grace for uploads needed a flag that was in the first lost beat | Silent for 0.8 s |
| 110304 | A primary's beats and pulses, by its answers and previews | Unreachable |
| 146214 | A primary's receipts, by its delta and a checkpoint's image | Does not answer the workers |
| 157685 | A primary's delta, by previews and images | Cannot reach its backups |

**Fix.** Somebody is receiving those transfers. After 250 ms of silence the coordinator asks the primaries, the shard's replicas and up to 32 clients
whether a long message from that machine is arriving. While one is, and for 1.4 s more, none of the four verdicts falls. That ends after 5 s, since a link may be cut as well as full.
A replica is asked about only while its round trips show a full link.

| Also weighed | Why not |
|---|---|
| The long grace for every worker on full links | Each real pause would cost 0.8 s more, also on machines that are only busy |
| A beat ahead of each upload | One more message a step, and it may be lost too |
| A limit on the connections that send at once | The kernel's buffers hide what is still queued, so it would have mended only the simulator |

**Cost.** Two new messages, so protocol 5. A machine that is cut off but still sends to somebody is found up to 5 s later. One that is paused
is found as soon as before, unless its kernel is still emptying its buffers into a slow link.

**Tests.** `Crowding.*`, each with a mutant.

**Not mended.** Seed 167686 of a build in between did not end a pass of 60 items within 30 s. It had no stall: its link of 2,000 bytes a second was over half full each way, and a round committed at least every 2.7 s.
We do not know that build's commit, so the run was not repeated. The seed passes at release 0.6.0, where it is another run.
