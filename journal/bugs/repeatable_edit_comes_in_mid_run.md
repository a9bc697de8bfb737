Closed in 0.10.0: see [runs, verdicts and reads](../adapter-runs-and-verdicts.md).

# A repeatable edit comes in the middle of a run

**Found by** reading the adapter's code. It is open.

**Cause.** The job cannot tell whether a launch that stops, leaves its pass or ends without `close()` was interrupted.

**Why it stays.** Each case has a twin that makes the same calls and needs the edit. A script with a budget of steps stops amid its pass, clamps, exports, and goes on in that pass tomorrow.
One that adds a pass each day clamps at its top, and then skips the finished ones.

**Considered.** To discard the edit after a stop would export unclamped weights. To refuse it would fail every rank of a script that clamps after each loop, at any `stop_job()`.
The restart could take it back from the log of edits, but that would undo a saved edit of the script with a budget.

**Test.** The script of this name in tests/bugs, which is expected to fail.
