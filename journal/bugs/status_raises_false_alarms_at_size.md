# `status` raised false alarms on 115 machines

**Found by** an independent test of the design load, in which a few machines at a time lost half of their cores to other tenants.

| what showed | cause | fix | test |
|---|---|---|---|
| In a fifth of all seconds, with no link cut, up to 240 workers "reach the active coordinator only through a standby" | A worker whose view is late calls the standbys at once, and was counted at once | It counts after 2.5 s of that | `Cuts.AreNotReportedForAWorkerThatMissesItsViewsForAMoment` |
| "Bound by links" in 92% of samples, at a third of their capacity | Data is also in transit while its process gets no core | If that process wakes late for 3% of the time, the cause is `cores` | `Bottleneck.IsNoLinkWhoseServerWaitsForCores` |
| A step's `others` was 10 to 400 s, where a step took 2 | Between two waves, hundreds of waits were divided by a few steps | A wait counts as one step's at least | `StepTime.IsNotBlownUpByALookBetweenTwoWaves` |
| The log had "no answer in time" from all three members of etcd within 0.4 s | One stall of its leader, which every request passes | Members are named only after a second. A shorter stall is one line, with its length | None: it is a line of the log |

The stalls of etcd's leader themselves remain. None of these has run at that size again.
