# Two machines spoil one checkpoint on a shared folder

**Found by** an independent test of checkpoints, on two `bindfs` mounts. One command said `Saved`, and its checkpoint did not restore.

**Cause.** Writers shared one draft, guarded by a lock on its folder. Linux keeps a folder's lock local to the machine on NFS and FUSE.
So the second writer deleted the first one's finished shards, and wrote into the same files.

**Fix.** Safety no longer rests on the lock. Each writer makes a folder of its own in the draft, and then renames every other writer's away. Only a writer
that still has its folder can publish, and the other says that another process is writing. The lock stays, so that on one machine the later command is the one to fail.

Locking a file in place of the folder would do on most NFS mounts, but not with `nolock` or on sshfs. A claim file would do everywhere, but each killed writer would need an operator.

**Test.** `two_machines_spoil_a_checkpoint_on_nfs.py` in tests/bugs. No real NFS server was tried.
