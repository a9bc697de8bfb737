# `checkpoint --keep` fails on NFS

**Found by** an independent test of checkpoints, with `bindfs` in place of NFS.

**Cause.** A checkpoint was deleted while its `index` was open for the lock. NFS and FUSE keep such a file under another name, so the folder was not empty.

**Fix.** The lock ends once the checkpoint has become a draft. A draft that cannot be deleted, as when another program has a file of it open, is named and left for the next rotation.

**Test.** `rotation_fails_on_nfs.py` in tests/bugs.
