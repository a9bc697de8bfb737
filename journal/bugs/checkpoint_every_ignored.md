# `up --checkpoint-every` was ignored on a running job

**Found by** an independent test of the operator's tools. The earlier interval stayed in force.

**Cause.** A checkpointer was started only if none ran.

**Fix.** The option stops the one that runs, which saves once more, and starts another unless it is 0.

**Test.** `tests/bugs/24-operator/checkpoint_every_ignored.py`, and `Up.TheCheckpointIntervalOfARunningJobCanBeChanged`.
