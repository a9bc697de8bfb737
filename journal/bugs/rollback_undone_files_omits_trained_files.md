# `undone_files` left out trained files

**Found by** an independent test of checkpoints. Five files were undone, and none was listed.

**Cause.** Only files that were first seen since the checkpoint were listed.

**Fix.** So are those with more untrained items in the checkpoint than in the job. The list still has 4,096 at most, and a
file that was deleted cannot be trained again.

**Test.** `rollback_undone_files_omits_trained_files.py` in tests/bugs.
