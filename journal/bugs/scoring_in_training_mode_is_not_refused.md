# A loop of `steps()` that scored in training mode was not refused

It was on record as a known issue. A restart in that epoch would score only the rest.

**Cause:** each of its batches makes the same calls as one with a bad loss.

**Fix:** the loop as a whole is judged. It is refused at its end if it has run the model on two or more batches, has skipped all, and no other worker has trained meanwhile.
A later epoch's first loop is exempt, since an independent test had a hinge loss that converged.
Its batches count as done by then, so a relaunch of the unchanged script passes that one loop, and is refused at the next epoch's.

**Test:** `tests/python/adapter/test_loop_scoring.py`.
