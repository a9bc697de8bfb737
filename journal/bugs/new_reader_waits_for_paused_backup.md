# A new reader's large read waited 5 s for a paused backup

**Found by** an independent test of the fix for slow handshakes.

**Cause.** That fix reported a handshake that waits as bytes that move, so the read asked no other replica.

**Fix.** Such a handshake is neither a stall nor a transfer. [The account](earlier_stalls_and_false_alarms.md) has the rest.

**Test.** `NetworkTest.AHandshakeThatWaitsIsNeitherAStallNorATransfer`.
