# Previews overran a primary's memory

**Found by** an independent test of previews. A primary took a fifth more than its `memory_mb`.

**Cause.** It kept hints, and copied towers with their optimizer state, without asking its memory account.

**Fix.** It asks before it keeps a hint, and before it makes a preview. A hint with no room counts as lost, so its wave waits for the commit. [The whole account](../true-previews.md) has the related faults.

**Cost.** A shard that is short of memory gives no previews.

**Tests.** `tests/bugs/38-previews/previews_overrun_memory.py`, and `Previewing.IsNotMadeByAPrimaryThatLacksTheMemory`.
