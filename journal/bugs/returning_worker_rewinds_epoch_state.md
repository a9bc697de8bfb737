# A worker that returned from a pause wrote its old epoch's state

**Found by** an independent test of the PyTorch adapter.

**Cause.** `epochs()` wrote its state without looking at the job's count of epochs.

**Fix.** The state's write is conditional on the count, and the count's on the state. A worker that was left behind gets the job's state when its loop or `paused()` ends, so that it
does not save a worse model as the best. Its changes and its `stop_job()` do not count. Raising there would also stop a worker that merely joins as an epoch ends.

**Cost.** In an epoch, each loop and each `paused()` reads the count.

**Test.** The script of this name, and `tests/python/test_torch_epochs.py`.
