# The copy of a batch took the data set along

Found by an independent test of the fix that copies batches of a script's own classes, which caused it. A batch that referred to a list of
100,000 examples cost 2 s a step.

**Cause:** what the batch before had too is not copied, but that was told by a weak reference, which a list or a dict cannot have.

**Fix:** containers are remembered for one batch, and one of over 16,384 members in such an object is never copied.

**Test:** `tests/bugs/15-cursors/batch_copy_takes_the_data_set.py`.
