# A retry after an outage began its loader again

Found by an independent test of the adapter. After `Unavailable` in a read, the same loop trained 60% of the examples twice, or
lost a queue's batch.

**Cause:** only an error of the loop's own `next()` kept it for another `for`. One in its body looked like a `break`.

**Fix:** the loop knows when `Unavailable` or `PushRefused` has left it, and is then only suspended. See
[loops-that-are-left](../loops-that-are-left.md).

**Test:** `tests/python/adapter/test_loop_interruptions.py`.
