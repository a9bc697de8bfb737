# load_state_dict() skipped whatever equalled a stale copy

**Found by** an independent test of the PyTorch adapter.

**Cause.** It wrote what differed from the worker's last read.

**Fix.** It first moves to the job's newest version. Inside `paused()` it still compares with that block's version, since weights that are put back must not be written.

**Test.** The script of this name, and `tests/python/test_torch_edits.py`.
