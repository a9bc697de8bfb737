# A connected model failed under `torch.func`

**Found by** an independent test of the PyTorch adapter.

**Cause.** The adapter read the weights, and the inputs that foretell the ids, inside the transform, where tensors have no memory.

**Fix.** It reads the weights outside the transform, and foretells nothing within one.

**Test.** The script of this name.
