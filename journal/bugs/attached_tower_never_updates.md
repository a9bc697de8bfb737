# A part of an attached model stayed at its first version

**Found by** an independent test of the PyTorch adapter.

**Cause.** Only a call of the whole model looked for a newer version.

**Fix.** A thread's outermost call of any part with weights does (`_calls.py`). So does a followed model's part without rows. It costs two hooks on each such module.

**Test.** The script of this name, and `tests/python/test_torch_scoring.py`.
