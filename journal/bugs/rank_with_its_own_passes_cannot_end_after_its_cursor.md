Closed in 0.10.0: see [stateful-sources.md](../stateful-sources.md).

# A rank with its own passes cannot end after its cursor

**Found by** an independent test of the fixes, before their release. Two ranks had passes of their own, and crashed after their last step. One's restart skipped all batches before its cursor, and was refused at `close()`.

**Cause.** It is the cost of [a fix](scoring_lifts_the_refusal_once_a_cursor_is_read.md) of lost data. The run's latest pass is the other rank's, which this one never comes to.

**Open.** A restart that scores later weights and stops before a pass of its own makes the same calls, and finds the same records. To tell them apart, the job would have to record each rank's latest pass. That is a change of stored format.

**Set aside.** Letting it end if the run's latest pass is finished. A script that was killed between passes could then stop early in silence.

**Test.** The script of this name.
