# A killed checkpointer was neither restarted nor reported

**Found by** an independent test of the operator's tools. No checkpoint followed, and `status` had no warning.

**Cause.** The supervisor and `status` knew only the job file's nodes.

**Fix.** Its pid file stays for as long as it is meant to run. `status` warns if that names no process, and the supervisor runs its command again.

**Test.** `tests/bugs/24-operator/dead_checkpointer_unnoticed.py`, and `Up.TheCheckpointIntervalOfARunningJobCanBeChanged`.
