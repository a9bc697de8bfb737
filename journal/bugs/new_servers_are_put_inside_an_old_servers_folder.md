# A reshard put the new servers inside an old server's folder

An independent test of resharding found it. With a slash at the end of the first `data_dir`, all new folders lay in it. Deleting the old folders, as the manual allows, deleted the job.

**Cause.** The parent of `/disk0/` is `/disk0`, and nothing compared the folders.

**Fix.** A path loses its last slash as it is read. `reshard` refuses a folder that holds another node's or the job file: when it prepares, before it moves, and before it lets go of either set. Loading a job file does not refuse that, or a job that runs so would stop at its upgrade. Links on other hosts cannot be seen.

**Test.** `test_no_folder_that_is_to_be_deleted_holds_another`.
