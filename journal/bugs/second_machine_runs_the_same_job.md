# A second machine runs a local job from the same folder

**Found by** an independent test of `up` and `down`, on two `bindfs` mounts. Replicas of two machines wrote the same logs, and saved steps were lost.
`down` on the second machine said that the running job was down.

**Cause.** The guards were locks on folders, which stay local on NFS and FUSE, and pid files, in which another machine looked like a reboot.

**Fix.** `up` leaves a mark with the machine's name, its boot and the folder's device, and `down` removes it (`local_cluster/machine_mark`). With the same name, the mark is this machine's.
With the same boot and device, locks tell the truth, as for a new container on the same volume. Otherwise nobody here can know whether the job runs, so `up` and `down` refuse, and name the machine.

**Cost.** A folder whose job was not stopped needs one `down --force` on another machine. Two machines with one host name are not told apart.

**Test.** `second_machine_runs_the_same_job.py` in tests/bugs. No real NFS server was tried.
