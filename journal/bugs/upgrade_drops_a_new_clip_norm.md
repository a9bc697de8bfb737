Closed in 0.10.0: see [runs, verdicts and reads](../adapter-runs-and-verdicts.md).

# An upgrade drops a new `clip_norm=`

**Found by** an independent test of the fix to the places of edits. It is open. A relaunch of epochs that 0.8.0 began adds `clip_norm=`, and nothing is clipped.

**Cause.** `Rates.restore()` finds this launch's own entry among the saved ones, so it sees no change.

No fix has been tried.

**Test.** The script of this name in tests/bugs, which is expected to fail.
