# A rollback with many cursors wedged the job

**Found by** an independent test of the system's limits. It stayed half restored for good.

**Cause.** The last command held every cursor, and no receiver took it.

**Fix.** Positions go in several commands, and a sender refuses one that is too large. [The account](../large-commands.md) has the choices and the cost.

**Test.** `tests/ledger/large_restore_test.cc`.
