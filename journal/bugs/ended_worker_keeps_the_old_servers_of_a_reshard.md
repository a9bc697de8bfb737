# An ended worker kept the old servers of a reshard

An independent test of the adapter found it.

**Cause.** Its model was never freed, and a lease runs out only in rounds, of which an idle job has none.

**Fix.** The model is freed. While a holder is absent, the coordinator [seals a round every 4 s](../waits-that-end.md). `reshard` and `status` name the holders.

**Test.** The script of this name, and `test_a_killed_holders_snapshot_lapses_while_the_job_idles_and_a_live_ones_lasts`.
