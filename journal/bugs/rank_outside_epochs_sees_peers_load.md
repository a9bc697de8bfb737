# Open: outside `epochs()`, or over 5 s late, a rank sees another's load before its own

**Found by** the author of the fix of [late_rank_sees_its_peers_edit_too_early](late_rank_sees_its_peers_edit_too_early.md).

**Cause.** Ranks share one model, and a load is written before the other rank has come to it.

**Why it stays.** Until the late rank loads, its script looks like one in which only rank 0 loads, and the others wait for that and then validate. Waiting longer would hang that script, and showing it the old weights would be wrong.

**Test.** The script of this name.
