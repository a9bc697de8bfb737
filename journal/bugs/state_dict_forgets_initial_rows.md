# A collection's state_dict() lacked its init

**Found by** an independent test of the PyTorch adapter.

**Cause.** It held only keys and values.

**Fix.** Each table has an `.init` too. A state without one loads as before, and a connected model refuses another than its job's.

**Test.** The script of this name, and `tests/python/test_torch_collections.py`.
