# Slurm: a folder with brackets never went on from its checkpoint

**Found by** an independent test of the operator's tools. Each run in `runs/ads[lr=0.1]` started from nothing.

**Cause.** The script put the folder's path into a pattern.

**Fix.** It enters the folder, and matches only the checkpoints' names.

**Test.** `tests/bugs/09-folders-and-slurm/slurm_folder_glob.sh`.
