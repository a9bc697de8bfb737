# Two steps on each batch made a pass look finished earlier

A lead of an independent test of the PyTorch adapter. After training on a whole pass, the worker said that the pass "was finished earlier, so this loop trains nothing", and `came_late` was true.

**Cause:** a step without items leaves the pass. After the last batch the worker joined it again, as a stranger.

**Fix:** the worker remembers the pass that such a step interrupted.

**Test:** `test_a_worker_that_steps_between_a_passs_batches_is_not_late_for_it`.
