# After a rollback, rank 0 gave up its changes to buffers

**Found by** an independent test of the PyTorch adapter.

**Cause.** A step's read brought the restored values, which named an earlier launch's rank 0. The worker took that for another author at work.

**Fix.** A rollback clears what the worker has seen of other authors, as the start of a loop does.

**Test.** The script of this name.
