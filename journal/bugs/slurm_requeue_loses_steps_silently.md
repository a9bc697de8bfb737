# A requeued Slurm run dropped saved steps without a word

**Found by** an independent test of the operator's tools. A run in memory, or one whose task was slow to end, was preempted. Its log said to save its steps before the next run.
But Slurm started that run by itself, from the older checkpoint, and truncated the log.

**Cause.** A run knew nothing of how the one before had ended.

**Fix.** From the tasks' start until the last checkpoint, the folder holds a file `unsaved` that says where the steps are. A requeued run that finds it fails, and prints it.
A run that somebody submits prints it and goes on, as the manual says it does.

**Cost.** Such a job no longer goes on by itself, unless it has `PACELINE_REQUEUE_ANYWAY=1`.

**Test.** The script of this name.
