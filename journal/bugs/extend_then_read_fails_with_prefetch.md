# `read()` failed after `extend()` in a loop with `prefetch=`

Found by an independent test of the clients. It raised a `ValueError` from `islice`.

**Cause:** the count of the step's remaining batches went below zero.

**Fix:** it stops at zero, as in a pass.

**Tests:** `tests/bugs/25-client-hangs/extend_then_read_fails_with_prefetch.py`.
