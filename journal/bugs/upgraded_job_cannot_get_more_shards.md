# An upgraded job could not get more shards

**Found by** an independent test of [the room for rounds](../room-for-rounds.md), before its release. Its reshard was refused, with the advice to use more shards.

**Cause.** Its tables' `max_rows` were judged together, which 0.10.0 had not done.

**Fix.** A move to more shards judges each table alone, as before.

**Test.** `tests/ledger/max_rows_test.cc`.
