Closed in 0.10.0: see [stateful-sources.md](../stateful-sources.md).

# Scoring after a retried stream still misses rows

**Open.** Found by an independent test of the fixes. With a scoring loop between a retried loop and its edit, a restart trains the retry's rows again and never the stream's last. 0.8.0 refuses that restart.

**Cause:** [the fix](restart_after_a_retried_stream_misses_rows.md) draws the retry's batches from the latest loop's source, and that is now the scoring loop's. No more was tried.

**Test:** `scoring_after_a_retried_stream_still_misses_rows.py`.
