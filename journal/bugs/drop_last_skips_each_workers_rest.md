# In C++, `drop_last` skipped part of a batch for each worker

**Found by** a reading of the client. Three workers that took one item a step skipped 9 of 12 items, with a batch of 4.

**Cause.** Shares are whole batches only while steps use whole batches. After `take()`, each worker ended with a part of one, and skipped it.

**Fix.** Such a worker skips its items only if the pass has no others. Otherwise it declines them, and the ledger gives them to a worker that has more, as it does for text.

**Test.** `GrowingPassTest.DropLastSkipsLessThanABatchThoughEachWorkerIsLeftWithPartOfOne`.
