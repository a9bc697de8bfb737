# One interrupted call froze a followed model

**Found by** an independent test of the PyTorch adapter.

**Cause.** PyTorch runs no forward hook after `KeyboardInterrupt`, so the call never ended. An attached model kept its lock likewise.

**Fix.** A call is over once its frame has ended, which any thread can test. Wrapping `forward` would have left the model's own hooks outside the call.

**Test.** The script of this name, and `tests/python/test_torch_scoring.py`.
