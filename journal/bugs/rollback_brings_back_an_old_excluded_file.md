# A rollback brought back a single excluded file among thousands

It was in the known issues.

**Cause.** A checkpoint lists only its latest 4,096 files, and the folders of older ones.

**Fix.** The check also asks the checkpoint's pass, which knows each file's path and bytes. A pass that the checkpoint has archived, or that is too large for a restore's first command, is still not asked.

**Test.** `test_a_checkpoint_knows_its_days_among_thousands_of_files`.
