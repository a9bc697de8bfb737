# Clipping in a gradient hook was not refused

Found by an independent test of the PyTorch adapter. Two ranks clipped 5 and -1 each alone, and the job stood still.

**Cause:** the adapter's hooks ran last, and took what the script's had left for the work of `backward()`.

**Fix:** they run first. With several workers, the gradient must also equal what it would be without the hooks of `register_hook`. A lone worker's is PyTorch's anyway.

**Cost:** a hook that masks or scales was right before, and now needs `own_gradients=True`, since nothing tells it from one that clips.

**Test:** `tests/bugs/43-gradients/clipping_in_a_gradient_hook_is_not_refused.py` and `tests/python/adapter/test_loop_gradients.py`.
