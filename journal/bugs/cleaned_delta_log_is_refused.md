# A Delta table that only added files was refused once its log was cleaned up

**Found by** a reading of the code, and shown with a table that delta-rs wrote. By default a log loses its commits after 30 days.

**Cause.** The pass read only commits, and without the first it could not see whether rows had been rewritten.

**Fix.** It reads the checkpoint too. That shows removals only for some days, so the pass itself gives the proof: a rewrite of trained rows removes a file that it has had.
Each time a worker has listed the files, it compares the pass's items with the listing's rows before it takes any. If the pass has more, the worker lists again, since another may have seen a later commit, and refuses after five seconds with no news.

**Cost.** Such a pass is refused too if a file of another of its folders has been deleted. Checkpoints of the form `v2Checkpoint` are refused, as before.

**Test.** The two tests of cleaned logs in tests/python/test_file_identity.py.
