# `--keep` removed a checkpoint that a rollback was loading

**Found by** an independent test of the operator's tools. The job was cleared, and the checkpoint was gone.

**Cause.** A restore reads the files twice, by name, and rotation did not ask whether anybody was reading.

**Fix.** A reader holds a shared lock on the index from before its read-through. Rotation removes a folder only under the exclusive lock, and otherwise leaves it for
the next time. Holding every file open instead would take 1,024 descriptors at 64 shards. On a file system without locks the race remains.

**Tests.** `TakeTest.ASeriesSparesACheckpointWhileItIsRead`, and the script of this name.
