# A batch that hung on its second try held the fleet for ever

**Found by** reading the manual, which said so (old-C9). Reads and uploads had no end either, since their time never counted.

**Cause.** A long batch must be trained some time, and looks like one that hangs. So its retry was exempt from every limit.

**Fix.** Each try has an end, and the next gets four times as long. In a pass the ledger counts the lost tries with the items, since any worker
may get them. In another loop the coordinator counts them for the process. That count is never lowered: it stops rising once the limit
fits a batch that the process has finished. A tenth of the time in transit counts too, shared among the awaited workers that are in transit, so that
a fleet which queues for one link loses nobody.

**Not done.** Letting the fleet go on during a long step would break the bound. A count for the whole fleet would lengthen the wait for every unrelated hang.

**Cost.** A batch of over 40 s in a fleet of short steps is computed more than twice. One that hangs for whoever takes it costs a worker each time, and ever longer waits.

**Tests.** The script of this name, and in the simulator `StalledWorker.ThatHangsInARetryIsGivenUp`, `GetsLongerWithEachRetry`, `WhoseLinkOnlyTricklesIsGivenUp` and two stories of `SlowBatch`.
