# A plain `up` forgot `--checkpoint-every`

**Found by** an independent test of the operator's tools. After `--checkpoint-every 0`, a plain `up` turned a memory job's checkpoints back on.
If the process that saved every 5 s had died, `up` started one that saved every 600 s, which also ended the warning in `status`.

**Cause.** The interval was kept only in that process's arguments.

**Fix.** `up` records it in `run/_checkpointer.every`, and `down` removes that, since the option has always held until `down`.
So after a crash, `up` also resumes the checkpoints of a job on disk. A job that an earlier release started has no record, and gets the default.

The other options are in the job file, but for `--supervise`. A plain `up` leaves a running supervisor alone, and starts none.

**Test.** The script of this name.
