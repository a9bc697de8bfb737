# A checkpoint with many large passes could not be restored

**Found by** an independent test of the system's limits. The restore timed out, and blamed the coordinator.

**Cause.** Its first command held 256 passes, whatever their size.

**Fix.** Large passes travel as rows of the archive. [The account](../large-commands.md) has the choices and the cost.

**Test.** `tests/ledger/large_restore_test.cc`.
