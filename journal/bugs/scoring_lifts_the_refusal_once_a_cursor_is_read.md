# Scoring lifts the refusal once a cursor is read

**Found by** an independent test of the fixes, before their release. A restart scored later weights after a skipped pass, stopped, and ended well with the next pass half trained.

**Cause.** Once the cursor is used, `SkippedPasses.close_loop` takes any loop over own batches as going on.

**Open.** A sound restart that calls `skip()` for all batches before its cursor looks the same there. Dropping the condition would refuse it. No fix has been tried.

**Test.** The script of this name.
