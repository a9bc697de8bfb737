Closed in 0.10.0: see [runs, verdicts and reads](../adapter-runs-and-verdicts.md).

# A clamp after a pass is discarded on some days

**Open.** It is what [a fix](daily_clamp_after_a_finished_pass_is_discarded.md) has left.

**Cause.** A day that has not ended its loop and closed [looks like a preempted one](edit_after_an_unended_day_is_discarded.md). And only the first loop after the edit is recorded, so one that scores hides the day's pass.

**Why it stays.** To refuse both, as after `epochs()`, would refuse sound restarts: amid files or own batches, and [of a rank before its own pass](restarted_ranks_own_pass_after_a_clamp_is_refused.md).

**Test.** The script of this name, which is expected to fail.
