# Without locks, a rotation removed the checkpoint of a rollback

**Found by** reading the manual, which stated it as a limit. The job was cleared, and the rollback then failed.

**Cause.** Between its check of the checkpoint and its first round, only a lock spoke for a rollback. Some file systems have none, and some keep them to one machine.

**Fix.** A rollback and a removal each make a folder beside the checkpoint, and only then look for the other's (`checkpoint/notice.h`). Either the checkpoint stays, or the rollback is refused before it changes anything.
Keeping the files open was weighed, but NFS takes them away when another machine deletes them.

**Cost.** A rollback that is killed on another machine, or without locks, keeps its checkpoint until its folder is removed. Each rotation names that folder.
A rollback that can neither lock nor write there is refused. One that can only lock still trusts its lock.

**Tests.** The script of this name, and three cases of `TakeTest`.
