# Other workers trained on an old copy of a frozen layer

**Found by** an independent test of the PyTorch adapter.

**Cause.** Steps read only the optimizer's parameters.

**Fix.** If the model has others, a step also reads one row that changes with each edit, and then reads them again.

**Test.** The script of this name, and `tests/python/test_torch_edits.py`.
