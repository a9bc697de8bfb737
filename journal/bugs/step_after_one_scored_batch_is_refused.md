# A `step()` after a scoring pass of one batch was refused

Left by the fix for [ordinary_loops_are_refused](ordinary_loops_are_refused.md).

**Cause:** calls of the model under `no_grad()` were watched only from a loop's second batch. A pass of one looked as if its batch had been fetched ahead.

**Fix:** they are watched from the first, if the pass has no more than a batch left for each worker.

**Test:** `test_a_step_may_follow_a_short_pass_that_only_scores`.
