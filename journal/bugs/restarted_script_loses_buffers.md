# A script that had taken no step lost its changes to buffers

**Found by** an independent test of the PyTorch adapter.

**Cause.** Buffers were saved only by a worker that had pushed.

**Fix.** They are saved once the script has looped or refreshed, and otherwise count as a warm start or are refused. Changes from before a loop that took no step are left out, since a restart repeats them.

**Test.** The script of this name, and `tests/python/test_torch_edits.py`.
