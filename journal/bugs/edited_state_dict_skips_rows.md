# A state_dict() that was changed in place and loaded back skipped its rows

**Found by** an independent test of the PyTorch adapter.

**Cause.** A load skipped any tensor that the model had handed out.

**Fix.** It skips only one that is unchanged. See [a kept state_dict()](kept_state_dict_is_torn.md).

**Test.** The script of this name, and `tests/python/test_torch_collections.py`.
