# A kill during the rescue of a moved job lost steps

It was on the list of known bugs. Root moved a running job to another file system, and its replicas were killed before they had written out their deleted files.

**Cause.** The files had no name from the deletion until the end of that copy.

**Fix.** Replicas [link their files](../moved-jobs.md) beside the folder as soon as it is copied. A narrower case stays open.

**Test.** `MovedFolder.LosesNothingThoughItsReplicasEndWithTheirFiles`, and `kill_amid_a_move_loses_steps.py` for what is open.
