# Slurm: how a run's servers end

**Found by** an independent test of the operator's tools, and for cancelled runs a review of the manual. With `memory` durability the data that the log called kept was empty. After a node's death the batch job never ended. A cancelled or preempted run deleted all since its last periodic checkpoint.

**Cause.** The script stopped its servers by signalling `srun`, which passes that on as SIGKILL. It then cleaned up in a new step on every node, which waits for ever if one is dead. The data counted as expendable whenever the latest periodic checkpoint had succeeded.

**Fix.** Each node's shell watches one file in the run's folder, and stops its servers in order when that says `keep` or `delete`. It says `delete` only after a checkpoint that began when the tasks had ended. Slurm's SIGTERM reaches every process of the job, so nothing can be shielded from it. Servers with a log start again, and the script saves a last checkpoint within `KillWait`. Servers in memory save at the signal and stay down, since a later SIGKILL would leave etcd's record ahead of their files.

**Cost.** A cancelled run takes some seconds longer to end, and leaves its data on the nodes if it cannot save. A stop takes up to half a second more.

**Test.** `tests/bugs/09-folders-and-slurm/slurm_kills_servers_unsaved.sh`, `tests/bugs/24-operator/slurm_node_death_hangs.sh`, and the two cancelled runs of `tests/deploy/slurm`.
