# Served reads report async in every mode

**Found by** an independent test of serving. A follower of a job in lockstep said `async`.

**Cause.** A served model did not know its bound.

**Fix.** A follower takes it from the replicas' replies, and an export stores it in `paceline.bound`.

**Cost.** None. Earlier exports lack it, and still report no bound.

**Test.** `served_reads_report_async_in_every_mode.py` in tests/bugs, and tests/python/test_stale_reads.py.
