# Open: a load or an edit of over 1 GiB is not whole

**Found by** the developers.

**Cause.** An assignment holds 1 GiB, so more takes several versions. New loops wait for the last piece, but a running loop, an export or a follower can see part of it.

**Tried.** The adapter alone cannot hide the pieces: the servers would have to stage several assignments and commit them together. Refusing would break programs that work with one worker.

**Test.** `test_no_version_has_part_of_a_large_load` in `tests/python/test_torch_edits.py`, which is expected to fail.
