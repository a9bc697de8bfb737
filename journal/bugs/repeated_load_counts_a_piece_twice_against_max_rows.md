# A repeated load counted a piece twice against `max_rows`

**Found by** an independent test of the clients. A piece timed out and was repeated, and 900 rows were refused for `max_rows=1000`.

**Cause.** `RowTally` added up each piece's distinct keys, so a repeat counted twice, and so did a key in two pieces.

**Fix.** It keeps the keys, and removes repeats before it refuses. That costs the loader 8 to 16 bytes a row, only for a table with `max_rows`.
Counting a piece after it is sent would have been free, but would leave keys in two pieces, and would refuse only after rows were evicted.

**Test.** `tests/python/test_uploads.py`.
