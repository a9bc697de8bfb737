Closed in 0.10.0: see [runs, verdicts and reads](../adapter-runs-and-verdicts.md).

# A daily clamp after pretraining is refused

**Found by** an independent test of the fix to the places of edits. It is open. Release 0.8.0 ran the script rightly.

**Cause.** A new day's script makes the same calls as a restart that must not repeat the edit. So a restart is refused too, if the edit stands between `epochs()` and own batches, files, or a loop that 0.8.0 left unfinished.

**What failed.** To write the edit before a new pass [wiped finished passes](resume_at_a_later_pass_repeats_the_edit.md). To discard it [lost a daily clamp](daily_clamp_after_finished_epochs_is_discarded.md).

**Considered.** To let a block pass if it changes nothing is not exact. A script may have left the clamp out because `is_done` said so. And a rank whose rows need no clamp would record the day's pass, so that another's clamp is discarded as a restart's.

**What it needs.** The script must say the day, as by a name that is allowed after a finished pass.

**Test.** The script of this name in tests/bugs, which is expected to fail.
