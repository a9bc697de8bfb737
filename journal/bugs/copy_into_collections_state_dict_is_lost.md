# A copy into a collection's `state_dict()` was lost

**Found by** an independent test of the PyTorch adapter.

**Cause.** A collection's `.keys` and `.values` are copies of the rows written so far. `editing()` wrote the other weights, and nothing looked at those.

**Fix.** The block keeps such copies alive, and is refused if one was changed and the collection was not loaded.

**Test.** The script of this name, and `tests/python/test_torch_tensors.py`.
