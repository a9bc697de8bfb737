# A copy of the job's folder took its own plan for the move

An independent test of resharding found it. Two copies each prepared a reshard, and one moved the job. The other then named its own servers as the job's, and advised deleting the real ones.

**Cause.** Each folder numbers its plans by itself, and only the numbers were compared.

**Fix.** The command changes and advises nothing unless the file lists every replica of the committing job, by name and address. A random id for each plan would have changed the job file's format. The ledger's addresses would not do, since a local copy has its original's. `--prepare` also refuses while another copy's move is under way.

**Test.** `test_a_copy_of_the_folder_does_not_take_the_move_for_its_own_plan`.
