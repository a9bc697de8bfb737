Closed in 0.10.0: see [stateful-sources.md](../stateful-sources.md).

# Scoring after the last pass lets a restart end

**Found by** its authors, as what [a fix](scoring_lifts_the_refusal_once_a_cursor_is_read.md) leaves. A restart scored the weights of a half-trained loop with a cursor, and ended well before that loop.

**Cause.** After the run's latest pass, `SkippedPasses.close_loop` takes any loop of a script with a cursor as going on.

**Open.** A sound restart that calls `skip()` for all batches before its cursor makes the same calls. To tell them apart, the job would have to record which of the script's loops the cursor is from. That is a change of stored format.

**Test.** The script of this name.
