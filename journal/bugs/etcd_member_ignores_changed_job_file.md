# A member of etcd ignored its changed entry

**Found by** an independent test of deployments. A member with a new `data_dir` or port was started again with the old one.

**Cause.** Its keeper followed the job file for the other members, and kept its own first entry.

**Fix.** It takes its present entry whenever no process runs. Just to switch folders would be as bad as a lost disk, since the old one may hold the only record of the last commits.
So that record is first stored in the new folder. An old folder that cannot be read counts as a replaced disk. The old folder is not deleted.

**Test.** The script of this name. With `--all` it moves all three members and kills them at once.
