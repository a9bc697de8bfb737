# A rollback undid an ended process whose name was in use

**Found by** an independent test of the operator's tools. Half of Monday's batches went in silence, since Tuesday's process had the same name.

**Cause.** The ledger judged the name's record, which was live again.

**Fix.** When a process takes the name of one that closed with no cursor, the job counts that one's batches with those of the workers that it no longer lists. One that was killed is not counted so, since its successor is its restart.

**Test.** `test_an_ended_workers_own_batches_are_not_forgotten` in `tests/python/test_rollback.py`.
