# A full shard could not be resharded while it trained

**Found by** an independent test of the system's limits. Eight copies were lost in a row.

**Cause.** Each attempt was the same, and a hold lasted 5 s.

**Fix.** After two losses the job is held for as long as bytes arrive. [The account](../room-for-rounds.md) has the choices and the cost.

**Test.** `tests/bugs/23-disk-and-memory/busy_full_shard_cannot_be_copied.py --reshard`.
