# Skipping a batch could fail with "undefined tensor"

**Found by** running the adapter's tests on PyTorch 2.8. Once a process had dropped a model, every loop that skipped a batch raised "cannot call get_autograd_meta() on undefined tensor".

**Cause.** The search for a skipped batch's graph asks each of the process's tensors for its node. The garbage collector still listed a gradient that it had emptied.

**Fix.** Such a tensor has no node.

**Test.** `test_a_batch_is_skipped_beside_a_tensor_that_the_collector_has_emptied` in `tests/python/test_torch_unstepped.py`.
