# A `%` in the Slurm folder starts no server

**Found by** an independent test of the Slurm script. The folder was `top5%sample`.

**Cause.** `srun --output` read the folder's name as a pattern.

**Fix.** Each `%` is doubled.

**Test.** `slurm_folder_with_percent_starts_no_server.py` in tests/bugs.
