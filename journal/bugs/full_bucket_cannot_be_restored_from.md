# A full bucket could not be restored from

An independent review found it.

**Cause.** The [reader's notice](rotation_in_a_bucket_removes_a_checkpoint_that_is_read.md), which no release had yet, was given up only if it was refused, and not if it failed.

**Fix.** It gets one attempt, and the reader goes on without it.

**Test.** `test_keys_that_may_only_read_restore_a_series_and_roll_back_to_no_member`.
