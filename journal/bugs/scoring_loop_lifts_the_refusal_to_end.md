# A scoring loop let a restart stop early

**Found by** reading the adapter's code. A script that validates in `steps()`, with `skip()`, was never refused [its early stop](k18_restart_stops_early_on_the_newest_weights.md).

**Cause.** Any later loop took the refusal back.

**Fix.** A loop over own batches does so only at its first gradient, unless it [has no batches or the script uses a cursor](restart_after_a_finished_cursor_loop_is_refused.md).

**Test.** `test_a_scoring_loop_does_not_let_a_restart_end`.
