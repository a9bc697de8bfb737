# A checkpoint was set aside under a rollback

An independent test of backups and promotion found it. A rollback to the checkpoint with lost steps failed halfway, since the next one of the series moved it.

**Cause.** Only a removal looked for holders.

**Fix.** A move does the same, on disks and in buckets, and leaves a held checkpoint for next time.

**Test.** `test_a_checkpoint_is_not_set_aside_under_a_rollback`.
