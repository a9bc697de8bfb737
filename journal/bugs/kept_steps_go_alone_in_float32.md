# After a reshard, every held step went alone and in float32

A run on 115 machines found it. After the last copy, 800 workers sent 128 GB in 15 s, where their hosts' rounded sums would have been 20.

**Cause.** Cutting a step for other shards cleared its mark for rounding, and each step left its host's group for good.

**Fix.** It keeps its mark, is cut in shared memory, and is offered again. One that had been rounded is rounded a second time, with other noise.
Three more things stood in the way. An aggregator sent away offers that were cut for other shards than it knew, and now keeps them until both have moved.
It dropped, unanswered, whatever a neighbour sent who had heard of the new coordinator first, so the neighbour took it for late. It now keeps those for 0.3 s, at any failover.
And a sum gave no slice to a shard on which it had no row, though such a step names every shard.

**Test.** `KeptSteps.*`. It has not run at full size.
