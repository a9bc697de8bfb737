# Prefetched rows outlive a barrier or a pause

**Found by** an independent test of reads. A worker read 0 after another had assigned 7.

**Cause.** Prefetches were outdated at the start of a pause, and not at its end. The row cache followed neither pauses nor barriers.

**Fix.** Both follow one epoch. See [the design](../epochs-and-identities.md).

**Cost.** The row cache fills again after each pause or barrier.

**Test.** `prefetched_rows_outlive_polled_barrier.py` in tests/bugs, and tests/python/test_stale_reads.py.
