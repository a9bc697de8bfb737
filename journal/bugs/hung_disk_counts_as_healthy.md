# A replica with a hung disk stayed `ok`

**Found by** an independent test of the core, with a frozen ext4 file system. `can-stop` then allowed a peer to stop, and that stopped the job.

**Cause.** "Caught up" says that a replica has once reached the committed version, and not that it still logs. The same held for one that was cut from all its peers.

**Fix.** A replica reports a write that has taken 10 s, or 10 s in which a committed round has not begun to arrive. It is then `catching_up` for `status`, `can-stop` and `/health`,
a warning says why, and a spare takes its slot after `replace_timeout`. It keeps its vote, or a shard whose disks are all that slow would abandon every round.

A disk that hangs in an idle job shows only at the next write.

**Tests.** `StalledReplica.*`. The finder's script passes too, but needs a loop device, so it is not kept.
