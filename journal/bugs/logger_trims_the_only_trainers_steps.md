# A logger trimmed the only trainer's steps

**Found by** an independent test of the modes. Beside a worker that only read, each of the trainer's steps had one micro-batch of eight.

**Cause.** The pace was the median of all live workers' steps.

**Fix.** Workers that have never pushed with weight are left out of it.

**Test.** `tests/bugs/40-weighing-and-expiry/logger_trims_the_only_trainers_steps.py`.

**Still open:** a worker that has pushed once, and then only reads, sets the pace. See `former_trainer_that_only_reads_trims_the_trainer.py` beside that test. Leaving out whoever has not pushed for some clocks would leave out the laggard of a pair too, and so end its trimming.
