# A waiting loop with drop_last trained 0 of 5,000 rows

**Found by** an independent test of the clients and connectors.

**Cause.** Each time it had caught up, it took what it held for the pass's end, and saved it as trained.

**Fix.** The rest stays in the pass, and the loop waits for more items than that. It is skipped only when `wait` has run out, and a stop leaves it.

**Test.** tests/python/test_waiting_loops.py.
