Closed in 0.10.0: see [runs, verdicts and reads](../adapter-runs-and-verdicts.md).

# A restart judges clamped weights

**Found by** an independent test of the adapter. It is open. After an early stop and a clamp, the restart trains further epochs. With a clamp in each epoch, it saves a wrong score.

**Cause.** Only a named edit ends epochs that were left, and saves `state`.

**What failed.** A repeatable edit between loops did both, and that was worse. It waits for nobody, so it [dropped a slower rank's state](second_clamp_drops_a_slower_ranks_state.md) with no fault.
It also [ended epochs that an error had left](clamp_after_an_error_ends_epochs_for_good.md), and [kept a dead launch's score](clamp_puts_a_dead_launchs_score_in_state.md).

**Test.** The script of this name in tests/bugs, which is expected to fail.
