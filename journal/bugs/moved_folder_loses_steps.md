# A running job was moved to another file system

**Found by** an independent test of the operator's tools. The replicas went on acknowledging into deleted files, `down` said that the data was kept while every node ran, and `up` went on from 5 of 50 steps.

**Cause.** A sync of a deleted file succeeds. Pid files of another folder identity were taken for a copy's, and ignored.

**Fix.** After each sync of its log a replica checks that the file still has a name, and stops before it votes if not. Nodes run in the job's folder, so the new folder's pid files lead to processes whose own folder is deleted, which tells a move from a copy. `up` then refuses, and `down` ends the old nodes.

Steps that are saved after `mv` has copied the log and before it deletes it are not in the new folder. Until the deletion, a move cannot be told from a backup, and after it the files are gone. [steps_during_move_are_lost](steps_during_move_are_lost.md) tells how `down` brings them back.

**Cost.** One `fstat` for each sync of the log.

**Test.** `tests/bugs/09-folders-and-slurm/moved_folder_loses_steps.py`, and `MovedFolder.SavesNothingMore...`.
