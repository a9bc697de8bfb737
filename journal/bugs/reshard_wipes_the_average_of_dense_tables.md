# A reshard wiped the averages of small dense tables

**Found by** an independent test of the reshards. A bias's average became its live weight.

**Cause.** A new shard took the stamp of a dense table's lags from one old shard. One with no part of the table never moves its stamp.

**Fix.** Every old shard passes its stamps on, and the latest counts, as in a restore.

**Test.** `tests/python/test_copies.py`, which compares copies with a twin that was never copied.
