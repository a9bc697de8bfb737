# A job in a container's image did not start

**Found by** an independent test of folders and checkpoints. `up` failed with "Invalid cross-device link".

**Cause.** Etcd's old files were put away by renaming their folder, which overlayfs refuses for a folder of a lower layer. A rotation removed and set aside checkpoints in the same way.

**Fix.** All three go file by file. For etcd, a folder that is made first says that all files must go, and the next start finishes the work. A checkpoint's index goes last, so the next rotation does.

**Cost.** A few more syncs. A rotation that is killed leaves a checkpoint that `restore` refuses, until the next one.

**Tests.** The script of this name, and `TakeTest.ARemovalThatHasBegunRefusesARollbackAndIsFinishedLater`.
