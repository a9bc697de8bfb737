# A short batch just after a restart changed the others' weights

**Found by** an independent reading of the core. Batches of 64 and 2 gave a usual one of 33.

**Cause.** A process's usual batch was the mean of its first two.

**Fix.** From rules 12 it is the larger. A process whose only batch is short still counts with that, since it may as well have been given a smaller size.

**Test.** `Fleets.AShortBatchJustAfterARestartChangesNoOtherStepsWeight`.
