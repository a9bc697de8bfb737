# A late worker is refused a pass that others are in

**Found by** an independent test of [the refusal of an unfinished pass](k3_new_data_under_an_unfinished_pass_is_skipped.md), before its release.
A worker could not join just after a rollback, or while the others scored another pass.

**Cause.** A rollback ends every membership, so the pass seemed to have no workers. And a worker's record named only its latest pass.

**Fix.** The record names up to eight unfinished passes. A worker that a rollback has dismissed counts for `idle_timeout`, as a killed one does.

**Test.** `late_worker_is_refused_a_pass_that_others_are_in.py` in tests/bugs.
