# Open: a rank that comes before rank 0 keeps an earlier launch's starting weights

**Found by** the author of the fix of [known_b5_relaunch_keeps_first_weights](known_b5_relaunch_keeps_first_weights.md).

**Cause.** Nothing is replaced while a worker has the first weights. A rank that is new to the job takes them at once, and one that was there before waits only 10 s without `torchrun`. Rank 0 is not refused if its own look like another draw.

**Tried.** Waiting with no limit [hung a restarted rank](rank_waits_for_rank_0_that_has_left.md). Refusing every relaunch stops each script with random weights that died before its first step.

**Test.** The script of this name.
