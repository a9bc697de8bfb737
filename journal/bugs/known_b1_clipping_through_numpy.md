# Clipping through NumPy went unnoticed

It was a known issue. Two workers each clipped their own gradient, and the weight ended at 0 where DDP's is -4.

**Cause:** the watch sees only PyTorch's operations, and `numpy()` hands out the memory.

**Fix:** a gradient whose memory is lent is copied, and compared before PyTorch next writes to it and before the push. Only
scripts that lend it pay. A `GradScaler`'s own check had counted as a write, so logging a norm before `scaler.step()` was refused.
It no longer is.

**Tests:** `tests/bugs/21-unlike-pytorch/known_b1_clipping_through_numpy.py`, and `tests/python/test_torch_clipping.py`.
