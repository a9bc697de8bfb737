# Scoring marked a loop that was left as finished

**Found by** an independent test of the adapter. The restart trained none of the remaining batches.

**Cause.** The end of any loop recorded the earlier ones as ended.

**Fix.** [No loop over own batches is passed over](restart_from_a_cursor_skips_untrained_shards.md).

**Test.** `scoring_marks_a_left_loop_as_finished.py` in tests/bugs.
