# A hot shard lost one healthy primary after another

**Found by** an independent test of machines that are sick but alive. With all pushes on one of four shards, a primary was deposed as slow about every 7 s, and `status` blamed healthy hosts.

**Cause.** A primary was allowed a multiple of the others' busy time, and they were idle.

**Fix.** A machine is [compared only with those that have at least a quarter of its bytes](../slow-machines.md#the-rule). Workers on full links blamed healthy primaries for [two other causes](../false-failovers.md#two-more-causes).

**Cost.** A slow link under the only hot shard is not found.

**Test.** The script of this name, and the simulator's `Intake.*` and `AnswersBehindData.*`.
