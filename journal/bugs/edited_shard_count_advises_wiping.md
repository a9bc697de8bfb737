# A wrong job file had every replica ask for an empty folder

**Found by** an independent test of the operator's tools. After a shard's entries were deleted from the job file, or a new shard's added,
every replica stopped with "Give it an empty folder". Following that loses the model.

**Cause.** One message served for any folder with another owner. It assumed one stray disk, but a wrong job file reaches all replicas at once.
So it did for an edited `id`, and a spare said the same.

**Fix.** The message says which of the shard count, the shard and the job differs, and what to put back. It never advises giving up a folder.
The programs' other messages that advise a deletion name a mark or a claim file, or say what is lost.

**Test.** The script of this name, which also puts the file back and reads the rows, and `FolderDiskTest.RefusesAnotherJobOrShard`.
