# A table that was read in `inference_mode()` could not be loaded or trained

**Found by** an independent test of the PyTorch adapter.

**Cause.** The adapter kept tensors that it had made in the caller's mode. The same mistake made `torch.func.jvp` fail on a parameter after `step()`.

**Fix.** What is kept is made outside inference mode, and outside the transforms of `torch.func`.

**Test.** The script of this name, and `tests/python/test_torch_tensors.py`.
