# A signal to a Slurm job killed its servers

**Found by** an independent test of the operator's tools. After `scancel --full --signal=TERM` a run in memory had lost all since its last periodic checkpoint. Reading also showed that SIGUSR2 to the steps would do the same, and that a `--data-dir` in `PACELINE_INIT` was never cleaned.

**Cause.** `--full` signals the batch script's process group. The servers' `srun` was in it, and passes SIGTERM on as SIGKILL. Slurm sends a user's signal to every process of every step, and it ended the nodes and their shell. The script deleted only the data folder that it had chosen itself.

**Fix.** That `srun` has a session of its own. Nodes and their shell ignore SIGUSR1 and SIGUSR2, though a server still saves at the first. A `--data-dir` is taken as the folder in which each run makes its own.

**Test.** `tests/bugs/09-folders-and-slurm/slurm_full_signal_kills_servers.sh`, with its variants.
