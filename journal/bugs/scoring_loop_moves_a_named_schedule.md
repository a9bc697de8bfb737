# A scoring loop moves a named schedule before it is refused

**Open.** Found while fixing [the unnamed case](scoring_loop_moves_the_scheduler.md). Each skipped step saves its count, and only the loop's end shows that all were skipped.

The refusal at that end is as far as we came. Holding the count back until a step trains would give ranks different rates in a round whenever one skips its first batch.
Subtracting it afterwards fails for ranks that are killed when the first is refused. `scheduler=[]` on the scoring loop avoids it.

**Test:** `tests/bugs/41-rates/scoring_loop_moves_a_named_schedule.py`.
