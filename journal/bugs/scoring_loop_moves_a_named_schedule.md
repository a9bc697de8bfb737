# A scoring loop moved a named schedule

Found while fixing [the unnamed case](scoring_loop_moves_the_scheduler.md).

**Cause:** each skipped step saved its count, and only the loop's end shows that all were skipped.

**Fix:** own batches that a loop skips before it has trained go to a second row. All ranks add what that row has gained in this loop, and a rank's first step that trains moves its share to the count.
What a scoring loop leaves there never counts, however it ends. [A pass has a record instead.](scoring_part_of_a_pass_moves_the_scheduler.md)

**What did not work:** holding the count back in the worker makes a round's rate wrong whenever one skips its first batch. Subtracting it afterwards fails for a rank that is killed.

**Cost:** a step reads one more row. A rank that never trains in a loop, as one that is killed first, adds nothing for its skipped batches.

**Test:** `tests/bugs/41-rates/scoring_loop_moves_a_named_schedule.py` and `tests/python/adapter/test_loop_scoring.py`.
