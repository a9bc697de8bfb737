# A name keeps its shape across a rollback

**Found by** an independent test of rollbacks. Right calls by name were refused for good.

**Cause.** Python kept each name's shape for as long as the connection lasted. The library likewise answered a declaration or `table()` from its last view, so a table that had just been dropped was not made again.

**Fix.** Python finds its names again in each epoch of tables. A declaration and `table()` ask the job first. See [the design](../epochs-and-identities.md).

**Cost.** One round trip for each `table()`, and for each declaration of a table that exists.

**Test.** `name_keeps_its_shape_across_a_rollback.py` in tests/bugs, and tests/python/test_stale_reads.py.
