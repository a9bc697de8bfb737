# A fault test of host groups could not find the aggregator

**Found by** CI on an overloaded machine. `HostGroupFault.KilledAggregatorsAreReplaced` waited a minute for an aggregator.

**Cause.** The test was wrong. It took for the aggregator the worker with exactly four mappings of shared memory. A starved aggregator gets a stand-in, and memory is mapped once for each link.
After a pause and a kill, the four workers had 3, 2, 3 and 6 mappings. After a pause alone two had four, so the test could also have killed the stand-in.

**Fix.** It counts distinct arenas, and asks that the worker hold the first aggregator's socket.

**Test.** `AnAggregatorThatHadAStandInIsReplaced`. The old search can pass it, since the counts depend on who succeeds the aggregator, and change while workers rejoin.
