# A job in a container's image did not start

**Found by** an independent test of folders and checkpoints. `up` failed with "Invalid cross-device link".

**Cause.** Etcd's old files were put away by renaming their folder, which overlayfs refuses for a folder of a lower layer. A rotation removed and set aside checkpoints in the same way.

**Fix.** Such a folder goes file by file. For etcd, a folder that is made first says that all files must go, and the next start finishes the work. A checkpoint's index goes last, so the next rotation does.

**Cost.** A few more syncs. In an image, a rotation that is killed leaves a checkpoint that `restore` refuses, until the next one.
A first version went file by file everywhere, and `killed_rotation_leaves_half_checkpoint` caught it.

**Tests.** The script of this name, and `TakeTest.ARemovalThatHasBegunRefusesARollbackAndIsFinishedLater`.
