# An unaligned array aborted the process

**Found by** an independent test of the clients. `push(copy=False)` raised half way, and the next push hit an assertion.

**Cause.** The slice borrowed the array, and the first code to decode it ran after the step had been queued.

**Fix.** Python copies an unaligned array, and a slice borrows only aligned values.

**Tests.** `test_an_unaligned_array_is_copied`, and the script of this name.
