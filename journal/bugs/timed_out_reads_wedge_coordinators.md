# Reads that timed out stopped the job

**Found by** an independent test of the clients. An observer's 16 threads timed out for half a minute. Afterwards the job made under one step a second, and
changed its coordinator again and again.

**Cause.** Each read left its barrier in the client's queue, and every beat carried them all. The coordinator listed the client once for each barrier, and went
through all of its barriers for each entry.

**Fix.** A barrier or a snapshot's request leaves the queue when its wait ends. A snapshot that was offered leaves a release behind, and no further one is
offered until that is answered. The coordinator lists a client once, and asks for one confirmation a beat.

**Tests.** `Commands.AbandonedReadsAndSnapshotsDoNotPileUp`, and the script of this name.
