# A stop at the last batch emptied the next epoch

**Found by** an independent test of [a fix to stops](stop_loses_a_batch_of_a_loader_that_goes_on.md), which caused it. After `clear_stop()`, a loader that resets its place when it runs out gave an empty epoch, in silence.

**Cause.** The loop asked for the stop before it drew, so the loader ran out only at the next loop's first draw.

**Fix.** That fix is undone, since the old bug loses a batch and this one an epoch.

**Test.** The script of this name.
