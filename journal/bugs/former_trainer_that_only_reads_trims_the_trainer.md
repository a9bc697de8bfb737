# A former trainer that only read trimmed the trainer

**Found by** an independent test of [the fix for loggers](logger_trims_the_only_trainers_steps.md). Each step had one micro-batch of eight.

**Cause.** The pace left out only workers that had never pushed with weight.

**Fix.** It leaves out each worker whose last step had none. That goes by the worker's steps and not by clocks, so a laggard still counts.

**Test.** `tests/bugs/40-weighing-and-expiry/former_trainer_that_only_reads_trims_the_trainer.py`, and `OwnPace.IsNotAWatchersEvenIfThatHasTrainedBefore`.
