# A slow edit was trained again across a restart

**Found by** an independent test of the fix of [busy_log_is_never_trained](busy_log_is_never_trained.md).

**Cause.** The first lines of an edit were taken in as a log's. If the whole file was listed before a worker had set them aside, it counted as their growth.

**Fix.** Growing text is not taken in while it has displaced other text that the pass has seen nowhere else.

**Cost.** A pass that does not see a busy log's rotated files waits for the later logs to rest.

**Test.** `test_a_slow_edit_is_set_aside` in tests/python/test_busy_logs.py.
