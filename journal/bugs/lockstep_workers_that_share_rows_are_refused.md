# Lockstep workers that shared their rows were refused

**Found by** an independent test of [the room for rounds](../room-for-rounds.md), before its release. Three of four steps were refused in each clock, though their sum fit.

**Cause.** A slice's whole cost was added to the sum's.

**Fix.** Its keys are looked up in the sum first.

**Test.** `tests/bugs/23-disk-and-memory/large_round_overruns_memory.py --same-rows`.
