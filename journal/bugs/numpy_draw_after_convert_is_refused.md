# An unseeded draw from NumPy after `convert` was refused

**Found by** an independent test of this release's fixes. If PyTorch was seeded, a restart's draw looked like [a copy of other weights](k2_warm_start_through_data_is_discarded.md).

**Cause.** The digest of what an initializer goes by had only PyTorch's generator.

**Fix.** It also has each generator of NumPy's or Python's that has moved, or was made with no seed, between `convert` and `Optimizer`.
One that has stood still is left out. Every process has unseeded ones, so they would hide every copy.

**Cost.** If the first launch wrote weights too, a copy of others goes unseen beside such a draw, as in any unseeded script.

**Test.** The script of this name, and `tests/python/adapter/test_state_written.py`.
