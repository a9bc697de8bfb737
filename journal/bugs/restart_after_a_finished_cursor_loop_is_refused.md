# A restart after a finished cursor loop was refused

**Found by** an independent test of the fixes, before their release. A script trained passes and then its own batches, and was killed before it saved. Each restart was refused as if it had stopped early.

**Cause.** In a loop over own batches, [only a gradient](scoring_loop_lifts_the_refusal_to_end.md) took that refusal back.

**Fix.** So does a loop that has no batches, or whose script uses a cursor.

**Test.** The script of this name.
