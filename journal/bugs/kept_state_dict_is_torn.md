# A kept state_dict() had a new tower over old rows

**Found by** an independent test of the PyTorch adapter.

**Cause.** Its dense tensors share the parameters' memory, and its rows were plain tensors that never moved.

**Fix.** Rows that were handed out are read again when they are next used, or when the worker closes (`_handed_out.py`).

**Test.** The script of this name, and `tests/python/test_torch_collections.py`.
