# A vocabulary with a `values=` iterator could not grow

**Found by** an independent test of the clients. Each launch failed on a spent iterator, once the new rows took 1 MiB.

**Cause.** A write is planned again after it takes the claim for a large one, and after any conflict. Each plan read the iterator.

**Fix.** The layout keeps the new rows until the start is over. They were in memory as one write anyway.

**Test.** `tests/python/adapter/test_tables_given_rows.py`.
