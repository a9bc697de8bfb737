# `down` called stale data kept

**Found by** an independent test of the operator's tools. A job in memory lost its replicas. After a failed `up`, `down` said that the data was kept, and a copy of the folder went on from 5 of 25 steps.

**Cause.** A shard counted as saved if any running server of it wrote its state, however old.

**Fix.** A server's save report says which version and round it held. `down` reads the commit record from etcd, and counts a shard only if a replica that saved holds that round. If etcd cannot tell, a majority that has caught up will do. Asking only whether a replica has caught up is not enough: one that was paused still thinks so.

**Test.** `tests/bugs/09-folders-and-slurm/down_clears_unsaved_mark.py`, and `Saving.DownDoesNotCountAReplicaThatLacksTheLastSteps`.
