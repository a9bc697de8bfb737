# A batch that was a subclass of tuple raised an error

Found by an independent test of the fix for [redone_batch_is_the_changed_one](redone_batch_is_the_changed_one.md).

**Cause:** the spare copy was made by the subclass's constructor, which may take anything.

**Fix:** `tuple.__new__` makes it. What cannot be copied at all is shared, as in 0.3.0.

**Tests:** `tests/bugs/15-cursors/batch_of_tuple_subclass_raises.py`, and `tests/python/test_disturbed_loops.py`.
