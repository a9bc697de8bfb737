# A logger trimmed the only trainer's steps

**Found by** an independent test of the modes. Beside a worker that only read, each of the trainer's steps had one micro-batch of eight.

**Cause.** The pace was the median of all live workers' steps.

**Fix.** Workers that have never pushed with weight are left out of it.

**Test.** `tests/bugs/40-weighing-and-expiry/logger_trims_the_only_trainers_steps.py`.

A worker that had pushed once [still set the pace](former_trainer_that_only_reads_trims_the_trainer.md).
