# The checkpoint after a rollback was tried only once

**Found by** an independent reading of the operator's tools. If it failed, the newest of the series held the undone steps until the next periodic one.

**Cause.** `checkpoint --every` noted the rollback as dealt with before it saved.

**Fix.** It notes that once the checkpoint is saved, and tries again after pauses that double from 1 s to 60 s.

**Test.** `tests/bugs/08-checkpoints/checkpoint_after_rollback_not_retried.py`.
