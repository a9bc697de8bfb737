# An export inside paused() lacked weights that were loaded in the block

**Found by** an independent test of the PyTorch adapter.

**Cause.** The load waits for the block's end, since it may be put back, and the export did not look.

**Fix.** An export or checkpoint there is refused, also in `editing()`.

**Test.** The script of this name, and `tests/python/test_torch_edits.py`.
