# Scoring lifts the refusal once a cursor is read

**Found by** an independent test of the fixes, before their release. A restart scored later weights after a skipped pass, stopped, and ended well with the next pass half trained.

**Cause.** Once the cursor is used, `SkippedPasses.close_loop` took any loop over own batches as going on.

**Fix.** Such a loop takes the refusal back only if the script has come to the run's latest pass. A sound restart that calls `skip()` for all batches before its cursor has, or is yet to begin that pass, which takes the refusal back too.

**Cost.** Ranks with passes of their own may never come to the run's latest. One that then ends in a loop which skips all before its cursor is refused, as it is with no such loop.

**Left.** [Scoring after the last pass](scoring_after_the_last_pass_lets_a_restart_end.md).

**Test.** The script of this name, and `test_a_restart_may_skip_all_batches_before_its_cursor`.
