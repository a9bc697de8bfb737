# The hash of a batch fixed its size

**Found by** an independent test of the fixes, before their release. In `epochs()`, a generator that gathered its batches into one buffer failed with "Trying to resize storage that is not resizable".

**Cause.** The hash called `numpy()` on the script's tensor, and PyTorch then never resizes its storage. NumPy did the same to positions that were tensors.

**Fix.** It reads a copy, and turns positions into integers itself.

**Test.** The script of this name, and `test_tensors_stay_as_they_were`.
