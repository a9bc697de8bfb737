# Slurm runs stop training on NFS

**Found by** an independent test of the Slurm script. Once the series had three checkpoints, each run failed at its first.

**Cause and fix** are those of [rotation_fails_on_nfs](rotation_fails_on_nfs.md).

**Test.** `slurm_runs_stop_training_on_nfs.py` in tests/bugs.
