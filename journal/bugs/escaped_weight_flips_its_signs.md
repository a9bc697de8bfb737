# A weight that escaped the adapter had its signs flipped

**Found by** a review of the fix of [torch_tensor_of_weight_is_stale_or_empty](torch_tensor_of_weight_is_stale_or_empty.md), which tried 40 ways to get a tensor from a weight against 13 ways to read it.

**How it showed.** After `step()`, `Variable(weight)` was pickled, saved and deep-copied with every sign flipped. So was about one in 100,000 clones that another thread made.

**Cause.** A weight whose values had yet to be read carried the bit of a lazy negation. `detach` copies that bit, and serialising or copying code reads it without calling any kernel.

**Fix.** The weight carries the bit of a lazy conjugation, which changes no real number. `Variable` brings a weight up to date first, and a real tensor is saved without the bit.

**Cost.** PyTorch sets that bit on a real tensor and then raises an error, which the adapter drops: about 15 µs for each parameter in a step. A release that checks first would set no bit, and the tests of
`torch.tensor(weight)` would fail. Operators on conjugated complex tensors pass through a Python function.

**Limit.** A tensor can still get the bit from private calls such as `_make_subclass`, or from a `detach` in another thread at the moment that a step ends. Until an operator has used it, NumPy refuses it.

**Wrong guesses.** A kernel for `detach` would close the first path, but the compiler's fake tensors inherit the bit and then cannot be made. No kernel closes the second.

**Test.** `tests/python/test_torch_tensors.py`.
