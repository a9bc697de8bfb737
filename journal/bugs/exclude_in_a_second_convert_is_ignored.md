# `exclude=` in a second `convert` is ignored

**Found by** an independent test of the PyTorch adapter. The table stayed sparse, and under momentum trained otherwise than in PyTorch.

**Cause.** The first call's mark stayed on the module.

**Fix.** It is removed. A table that has already left the process is refused.

**Test.** `exclude_in_a_second_convert_is_ignored.py` in tests/bugs.
