# A `break` counted as a failure if the script had kept a timeout

It was on record as a known issue. The next epoch over those batches had only their rest.

**Cause:** an error that still existed as the loop was let go was taken to have left it.

**Fix:** the instruction at which the script lets go shows a `break`. That may be meant as a retry or as an epoch's end, so the next loop over those batches is refused.
An iterator that the script keeps in a variable shows no `break`, and goes on as before.

**Test:** `tests/python/adapter/test_loop_interruptions.py`.
