# `sbatch --export=LIST` starts no server

**Found by** an independent test of the Slurm script. The run failed after five minutes.

**Cause.** With a list, each `srun` passes on only those variables, so nobody got `PACELINE_JOB`.

**Fix.** The script sets `SLURM_EXPORT_ENV=ALL`.

**Test.** `slurm_export_list_starts_no_server.py` in tests/bugs.
