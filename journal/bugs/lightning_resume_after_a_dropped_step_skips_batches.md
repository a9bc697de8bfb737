# A resume after a dropped step skipped batches

**Found by** an independent test of the clients. A resumed epoch ended one batch early.

**Cause.** [The fix for dropped steps](k12_lightning_loses_a_batch_to_a_dropped_step.md) lengthens the epoch in memory. A checkpoint had the raised count of batches, and the resumed epoch its usual length.

**Fix.** A checkpoint counts each batch once. One that is past batches which never came again is [refused](lightning_resume_skips_epochs_that_a_rollback_undid.md), which has the only cost.

**Test.** The script of this name, and `test_a_checkpoint_counts_a_repeated_batch_once`.
