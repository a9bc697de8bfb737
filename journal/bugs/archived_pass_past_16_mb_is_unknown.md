# An archived pass of over 16 MB read as unknown

**Found by** an independent test of the system's limits. It was found by reading, and would have been trained again.

**Cause.** The archive keeps a record's length in a float, and the reader took none from 2^24 on.

**Fix.** The checksum tells the length. [The account](../large-commands.md) has the choices and the cost.

**Test.** `tests/ledger/large_restore_test.cc`.
