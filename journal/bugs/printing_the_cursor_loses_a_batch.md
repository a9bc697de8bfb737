# A look at the cursor lost a batch

**Found by** an independent test of the core. A script logged its cursor between two loops over one iterator, and the batch in hand at each `break` was never trained.

**Cause.** Any read of the cursor was taken for a move of the source.

**Fix.** A loader's iterator cannot be moved. Another has moved if its plain attributes have changed since the last draw. If they have not, and it also holds a file or the like, unsaved batches make the loop raise.

**Rejected.** To compare the next batch with the unsaved one fails for equal batches, and for random augmentation.

**Cost.** A look at the source's attributes for each batch.

**Test.** The script of this name, and `tests/python/test_own_batches.py`.
