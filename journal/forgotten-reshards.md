# When the old hosts forget a reshard

**The problem.** A move was recorded in etcd, in the old servers' fence, and at last in the job file. All three lie on the first hosts. Put back from a backup, those hosts ran the job from version 10 of 100,
while every real replica ran and called their coordinators. [The bug](bugs/old_hosts_from_a_backup_undo_a_reshard.md) needs no fault of the machines that hold the data.

| option | verdict |
|---|---|
| A coordinator that hears of a later layout stands down until it has a newer job file | Our first plan. But after a move without its command, all coordinators have the old file. If etcd then forgets, one must lead to find the fence, so the job would stop where it now heals |
| It follows any server of a later layout | A prepared server has a later layout too, and one with a copy may belong to a reshard that is given up |
| It asks each such server whether it has served | Any message but the word to copy makes a server of 0.10.0 give up its copy |
| A server that has served sends its layout with each hello | Built first. On full links greetings are lost, every server calls, and the lists crowded the coordinator's link: one seed of 500 stalled for good |
| **A server that has a round on top of its copy says so in its hello. The coordinator then asks it for the layout, and follows that** | Chosen. Only a coordinator of that layout makes such a round. Following is the same as a restart with the present job file, so the usual recovery judges the record against the new servers |

The new servers may be down at that moment. So a recovery with no proof also waits for the next replicas that its job file or the ledger names, until each has said that it has not served. An abandoned layout is not awaited.

**What it costs.** After a power cut in a reshard, or once one is prepared, the job waits for the new replicas or for `go-on`. It used to go on, and give the reshard up.

**What remains.** If the backup is from before the preparation and all new servers are down, every disk that anybody knows of is old, and the job goes on from those. When a new server returns, the coordinators follow it.
If the old servers have saved steps by then, the job stops and names both histories. Within one layout it would run on.
