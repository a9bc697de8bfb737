# An exclusion that was undone came back with a checkpoint

**Found by** a review of the design.

**Cause.** Every restore added the checkpoint's exclusions.

**Fix.** A rollback to the job's own past adds none. Where both have a path, it now gets the keys of both.

**Test.** `test_no_rollback_brings_an_excluded_day_back` in tests/python/test_bad_days.py.
