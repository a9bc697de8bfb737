# An `assign` returned while its replicas were meant to be stopped

**Found by** a run of the whole suite. `test_a_repeated_assign_is_applied_once` expected a timeout, and got none.

**First suspicion:** an acknowledgement with no commit. But the job's folder was kept, and when it was started again its replicas had the value.

**Cause.** The test sent SIGSTOP and went on at once. A process stops only when one of its threads has been scheduled to take the signal. On a busy machine that
took up to 30 ms, and a commit takes a few. This is inferred: 5,500 further tries did not repeat the failure.

**Fix.** In the test: it waits until the replicas have stopped.
