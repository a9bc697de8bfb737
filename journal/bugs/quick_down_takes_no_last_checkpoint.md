# A quick `down` took no last checkpoint

**Found by** the test of a local cluster's checkpoints, on a busy machine. The job had been stopped a moment after its start, and had no checkpoint.

**Cause.** The signal to stop reached the process that takes them before it had begun to wait for that, and so ended it.

**Fix.** It is started with that signal blocked, so an early one is kept for it.

**Test.** `Process.KeepsAnEarlySigtermIfItIsToBeDeferred` in `tests/cluster/process_test.cc`.
