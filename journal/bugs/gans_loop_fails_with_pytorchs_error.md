# A GAN's loop failed with PyTorch's error

Found by an independent test of the PyTorch adapter. The second `backward()` of a batch complained of an in-place change, before the second `step()` could say what to write.

**Cause:** the read after `step()` wrote every parameter, also the generator's, which that step had left alone. That spoilt its graph.

**Fix:** a read outside a step writes only the parameters that differ. Hiding all writes from autograd would let a kept graph use new weights in silence.

**Cost:** such a read compares the parameters once more.

**Test:** `tests/bugs/51-stated-limits/gans_loop_fails_with_pytorchs_error.py` and `tests/python/adapter/test_loop_gradients.py`.
