# A server that starts beside its trainer never gets the buffers

**Found by** an independent test of the PyTorch adapter. It scored wrongly for good, and said that it was fresh.

**Cause.** A start makes the tables first, and commits the buffers with the description last. In between, a reader took the job for one from before 0.3.0, which has neither.

**Fix.** Readers go by the start's own records, and refuse a job whose start has begun and not ended (`require_started`). The lack of a description would not do, since a rollback to a checkpoint of 0.2.0 leaves that for good.

**Test.** `early_follower_never_gets_the_buffers.py` in tests/bugs.
