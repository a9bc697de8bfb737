# A repeated batch of the script's own class was the changed one

Found by a review of the fix for [redone_batch_is_the_changed_one](redone_batch_is_the_changed_one.md). `batch.values /= 10` was applied twice.

**Cause:** only containers and dataclasses were copied.

**Fix:** so is any object that holds arrays. An attribute that the batch before had too, or of over 256 MiB, is shared: it may be the whole data set.

**Considered:** `copy.deepcopy`, which would copy that data set for every batch, and fails on files.

**Tests:** `tests/bugs/15-cursors/redone_custom_batch_is_the_changed_one.py`, and `tests/python/test_disturbed_loops.py`.
