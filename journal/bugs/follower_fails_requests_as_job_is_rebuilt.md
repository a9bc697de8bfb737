# A follower fails requests as its job is rebuilt

**Found by** an independent test of the PyTorch adapter. Calls raised `KeyError` while the new job's trainer started, and the follower's thread died.

**Cause.** It expected a description in every version that had the model's tables.

**Fix.** Such a version is one more that does not hold the model, so the last good one is served meanwhile.

**Test.** `follower_fails_requests_as_job_is_rebuilt.py` in tests/bugs.
