# `up` from another container deleted the running job's etcd data

**Found by** an independent test of the operator's tools. In a second container that shared the folder, `status` showed every node as `down`. `up` then deleted the three members' files under the running etcd and overwrote every pid file, so that the job's own `down` stopped nothing.

**Cause.** The commands went by pid files alone, whose processes cannot be seen from another container. The lock on a member's folder lasted only as long as `up`.

**Fix.** Nodes already mark the folder that they run from. If it is marked and no pid file names a process in sight, `up` and `down` refuse before they change anything, and `status` goes by the nodes' answers. Apart from that, no member's files are replaced while an etcd has its log locked, on a host either.

**Test.** `tests/bugs/09-folders-and-slurm/second_up_wipes_running_etcd.py`.
